fleetbrain_add_test(sim_virtual fleetbrain::sim_fuzz)

file(GLOB regression_paths CONFIGURE_DEPENDS regressions/*.toml)
foreach(path IN LISTS regression_paths)
  get_filename_component(name ${path} NAME_WE)
  add_test(NAME regression.${name}
           COMMAND fleetsim run ${path} --virtual --threads 1 --output regressions/${name})
  set_tests_properties(regression.${name} PROPERTIES LABELS sim_virtual TIMEOUT 600)
endforeach()
