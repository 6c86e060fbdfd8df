fleetbrain_add_executable(camera_load fleetbrain::robot fleetbrain::policy fleetbrain::image_policy)
target_include_directories(camera_load PRIVATE ${PROJECT_SOURCE_DIR}/tests)
