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
  fleetbrain_add_pytest(sdk.${name} sdk --confcutdir ${PROJECT_SOURCE_DIR}/tests/system ${test_file})
  set_property(TEST sdk.${name} APPEND PROPERTY ENVIRONMENT PYTHONPATH=${python_path})
endforeach()
