# Read by find_package(fleetbrain). Defines fleetbrain::robot.

include(CMakeFindDependencyMacro)
find_dependency(Threads)
find_dependency(Protobuf)
find_dependency(ZLIB)
find_dependency(PkgConfig)
pkg_check_modules(sodium QUIET IMPORTED_TARGET libsodium)
pkg_check_modules(turbojpeg QUIET IMPORTED_TARGET libturbojpeg)
pkg_check_modules(vpx QUIET IMPORTED_TARGET vpx)
if(NOT TARGET PkgConfig::sodium OR NOT TARGET PkgConfig::turbojpeg OR NOT TARGET PkgConfig::vpx)
  set(fleetbrain_FOUND FALSE)
  set(fleetbrain_NOT_FOUND_MESSAGE
      "pkg-config did not find a library; install libsodium-dev, libturbojpeg0-dev and libvpx-dev")
  return()
endif()

include(${CMAKE_CURRENT_LIST_DIR}/fleetbrain-targets.cmake)
