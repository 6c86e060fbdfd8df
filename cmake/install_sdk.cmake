# The install component "sdk": what find_package(fleetbrain) needs for fleetbrain::robot.

include(CMakePackageConfigHelpers)

target_include_directories(fleetbrain_robot PUBLIC $<INSTALL_INTERFACE:${CMAKE_INSTALL_INCLUDEDIR}>)
target_compile_features(fleetbrain_robot PUBLIC cxx_std_20)

set(package_directory ${CMAKE_INSTALL_LIBDIR}/cmake/fleetbrain)
install(TARGETS fleetbrain_robot fleetbrain_protocol fleetbrain_robot_proto fleetbrain_motion
        fleetbrain_video fleetbrain_common EXPORT fleetbrain-targets COMPONENT sdk)
install(EXPORT fleetbrain-targets NAMESPACE fleetbrain:: DESTINATION ${package_directory}
        COMPONENT sdk)
install(DIRECTORY include/fleetbrain TYPE INCLUDE COMPONENT sdk PATTERN policy.h EXCLUDE)
write_basic_package_version_file(fleetbrain-config-version.cmake COMPATIBILITY SameMajorVersion)
install(FILES cmake/fleetbrain-config.cmake ${PROJECT_BINARY_DIR}/fleetbrain-config-version.cmake
        DESTINATION ${package_directory} COMPONENT sdk)
