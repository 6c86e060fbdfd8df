# Each test_*.py file is one CTest test that runs real processes; see local_cluster.py.

file(GLOB test_files CONFIGURE_DEPENDS test_*.py)
foreach(test_file IN LISTS test_files)
  get_filename_component(name ${test_file} NAME_WE)
  add_test(NAME system.${name}
           COMMAND /usr/bin/python3 -B -m pytest -q -p no:cacheprovider ${test_file})
  set_tests_properties(system.${name} PROPERTIES LABELS system TIMEOUT 600
    ENVIRONMENT FLEETBRAIN_BINARY_DIRECTORY=${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
endforeach()
fleetbrain_mark_real_time_tests(system.test_cluster_resizing system.test_ledger_repair system.test_real_run)
