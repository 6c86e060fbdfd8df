# Each test_*.py file is one CTest test that drives an arm on a running cluster. They need
# fleetbrain.robot, which sanitizer builds do not have.

if(NOT TARGET python_robot)
  return()
endif()

set(python_path ${PROJECT_BINARY_DIR}/python ${PROJECT_SOURCE_DIR}/tests/system
    ${PROJECT_SOURCE_DIR}/examples/toy_arm)
list(JOIN python_path ":" python_path)
file(GLOB test_files CONFIGURE_DEPENDS test_*.py)
foreach(test_file IN LISTS test_files)
  get_filename_component(name ${test_file} NAME_WE)
  add_test(NAME sdk.${name}
           COMMAND /usr/bin/python3 -B -m pytest -q -p no:cacheprovider
                   --confcutdir ${PROJECT_SOURCE_DIR}/tests/system ${test_file})
  set_tests_properties(sdk.${name} PROPERTIES LABELS sdk TIMEOUT 600 ENVIRONMENT
    "FLEETBRAIN_BINARY_DIRECTORY=${CMAKE_RUNTIME_OUTPUT_DIRECTORY};PYTHONPATH=${python_path}")
endforeach()
