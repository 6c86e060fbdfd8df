# CTest reads this after it has listed the tests. A brain that another test starts would stop the
# worker of an IsolatedFileSystemTest.
foreach(test IN LISTS python_policy_test_TESTS)
  if(test MATCHES "^IsolatedFileSystemTest\\.")
    set_tests_properties(${test} PROPERTIES RUN_SERIAL ON)
  endif()
endforeach()
