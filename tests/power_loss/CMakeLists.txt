fleetbrain_add_library(power_loss fleetbrain::common)
target_include_directories(fleetbrain_power_loss PUBLIC ${PROJECT_SOURCE_DIR}/tests)
