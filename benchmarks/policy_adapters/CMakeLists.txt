fleetbrain_add_executable(policy_adapter_benchmark fleetbrain::openpi_policy
                          fleetbrain::python_policy)
target_include_directories(policy_adapter_benchmark PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_compile_definitions(policy_adapter_benchmark PRIVATE
                           FLEETBRAIN_SOURCE_DIRECTORY="${PROJECT_SOURCE_DIR}")
