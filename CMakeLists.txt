cmake_minimum_required(VERSION 3.25)
project(fleetbrain VERSION 0.5.0 LANGUAGES C CXX
        DESCRIPTION "Leased remote control of warehouse robots")

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)

include(CMakeDependentOption)
option(FLEETBRAIN_SDK_ONLY "Build only the robot SDK, without the server's libraries" OFF)
option(FLEETBRAIN_UNITY_BUILD "Compile each target under src/ as one translation unit" ON)
cmake_dependent_option(FLEETBRAIN_BUILD_PYTHON "Build the Python package" OFF FLEETBRAIN_SDK_ONLY ON)
cmake_dependent_option(FLEETBRAIN_BUILD_BENCHMARKS "Build the programs under benchmarks/" ON
                       "NOT FLEETBRAIN_SDK_ONLY" OFF)

include(GNUInstallDirs)
include(cmake/toolchain_options.cmake)
include(cmake/dependencies.cmake)
include(cmake/targets.cmake)

add_subdirectory(proto)
block()
  # Headers and their templates take most of the compile time, so each target under src/ is one
  # translation unit. Names in anonymous namespaces must therefore be unique within a target.
  set(CMAKE_UNITY_BUILD ${FLEETBRAIN_UNITY_BUILD})
  set(CMAKE_UNITY_BUILD_BATCH_SIZE 0)
  fleetbrain_add_subdirectories(src)
endblock()
add_subdirectory(examples/control_loop)
include(cmake/install_sdk.cmake)
if(FLEETBRAIN_BUILD_PYTHON)
  add_subdirectory(python)
endif()
if(NOT FLEETBRAIN_SDK_ONLY)
  add_subdirectory(examples/learned_policy)
  include(cmake/packaging.cmake)
endif()

include(CTest)
if(BUILD_TESTING)
  find_package(GTest REQUIRED)
  include(GoogleTest)
  fleetbrain_add_subdirectories(tests)
endif()

if(FLEETBRAIN_BUILD_BENCHMARKS)
  fleetbrain_add_subdirectories(benchmarks)
endif()
