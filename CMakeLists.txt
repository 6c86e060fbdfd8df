cmake_minimum_required(VERSION 3.25)
project(fleetbrain VERSION 0.1.0 LANGUAGES C CXX
        DESCRIPTION "Leased remote control of warehouse robots")

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)

include(GNUInstallDirs)
include(cmake/toolchain_options.cmake)
include(cmake/dependencies.cmake)
include(cmake/targets.cmake)

add_subdirectory(proto)
fleetbrain_add_subdirectories(src)
add_subdirectory(python)
add_subdirectory(examples/control_loop)
add_subdirectory(examples/learned_policy)
include(cmake/install_sdk.cmake)

include(CTest)
if(BUILD_TESTING)
  find_package(GTest REQUIRED)
  include(GoogleTest)
  fleetbrain_add_subdirectories(tests)
endif()

option(FLEETBRAIN_BUILD_BENCHMARKS "Build the programs under benchmarks/" ON)
if(FLEETBRAIN_BUILD_BENCHMARKS)
  fleetbrain_add_subdirectories(benchmarks)
endif()
