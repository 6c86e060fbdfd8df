fleetbrain_add_executable(robot_benchmark fleetbrain::robot fleetbrain::policy)
target_sources(robot_benchmark PRIVATE ${PROJECT_SOURCE_DIR}/tests/robot/allocation_counter.cpp)
target_include_directories(robot_benchmark PRIVATE ${PROJECT_SOURCE_DIR}/tests)
