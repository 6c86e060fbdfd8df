# Each test_*.py file is one CTest test that runs real processes; see local_cluster.py.

file(GLOB test_files CONFIGURE_DEPENDS test_*.py)
foreach(test_file IN LISTS test_files)
  get_filename_component(name ${test_file} NAME_WE)
  fleetbrain_add_pytest(system.${name} system ${test_file})
endforeach()
fleetbrain_mark_real_time_tests(system.test_cluster_resizing system.test_ledger_repair system.test_real_run)
