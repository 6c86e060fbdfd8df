fleetbrain_add_executable(image_benchmark fleetbrain::robot)
target_include_directories(image_benchmark PRIVATE ${PROJECT_SOURCE_DIR}/tests)
