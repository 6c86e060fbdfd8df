fleetbrain_add_executable(fragment_repair_benchmark fleetbrain::protocol fmt::fmt)
target_include_directories(fragment_repair_benchmark PRIVATE ${PROJECT_SOURCE_DIR}/tests)
