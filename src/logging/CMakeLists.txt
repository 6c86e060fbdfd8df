fleetbrain_add_library(logging fleetbrain::config)
target_link_libraries(fleetbrain_logging PRIVATE spdlog::spdlog nlohmann_json::nlohmann_json)
