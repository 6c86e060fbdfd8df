fleetbrain_add_executable(camera_fleet fleetbrain::robot fleetbrain::policy)
target_include_directories(camera_fleet PRIVATE ${PROJECT_SOURCE_DIR}/tests)
