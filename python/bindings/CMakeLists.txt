set(Python_EXECUTABLE /usr/bin/python3 CACHE FILEPATH "The interpreter that loads fleetbrain.robot")
find_package(Python REQUIRED COMPONENTS Interpreter Development.Module)
find_package(pybind11 CONFIG REQUIRED)

Python_add_library(python_robot MODULE WITH_SOABI)
fleetbrain_configure_target(python_robot)
target_link_libraries(python_robot PRIVATE fleetbrain::robot pybind11::headers)
set_target_properties(python_robot PROPERTIES OUTPUT_NAME robot CXX_VISIBILITY_PRESET hidden
                      LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/python/fleetbrain)
install(TARGETS python_robot LIBRARY DESTINATION ${FLEETBRAIN_INSTALL_PYTHONDIR}/fleetbrain
        COMPONENT python)
