# Read by find_package(fleetbrain). Defines fleetbrain::robot.

include(CMakeFindDependencyMacro)
find_dependency(Threads)
find_dependency(Protobuf)
find_dependency(PkgConfig)
pkg_check_modules(sodium QUIET IMPORTED_TARGET libsodium)
pkg_check_modules(turbojpeg QUIET IMPORTED_TARGET libturbojpeg)
if(NOT TARGET PkgConfig::sodium OR NOT TARGET PkgConfig::turbojpeg)
  set(fleetbrain_FOUND FALSE)
  set(fleetbrain_NOT_FOUND_MESSAGE
      "pkg-config did not find libsodium or libturbojpeg; install libsodium-dev and libturbojpeg0-dev")
  return()
endif()

include(${CMAKE_CURRENT_LIST_DIR}/fleetbrain-targets.cmake)
