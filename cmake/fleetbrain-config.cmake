# Read by find_package(fleetbrain). Defines fleetbrain::robot.

include(CMakeFindDependencyMacro)
find_dependency(Threads)
find_dependency(Protobuf)
find_dependency(PkgConfig)
pkg_check_modules(sodium QUIET IMPORTED_TARGET libsodium)
if(NOT TARGET PkgConfig::sodium)
  set(fleetbrain_FOUND FALSE)
  set(fleetbrain_NOT_FOUND_MESSAGE "pkg-config did not find libsodium; install libsodium-dev")
  return()
endif()

include(${CMAKE_CURRENT_LIST_DIR}/fleetbrain-targets.cmake)
