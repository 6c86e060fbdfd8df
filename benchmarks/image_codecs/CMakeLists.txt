fleetbrain_add_executable(image_benchmark fleetbrain::robot fleetbrain::image_policy)
target_include_directories(image_benchmark PRIVATE ${PROJECT_SOURCE_DIR}/tests)
