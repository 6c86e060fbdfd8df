fleetbrain_add_library(logging fleetbrain::common)
target_link_libraries(fleetbrain_logging PRIVATE spdlog::spdlog nlohmann_json::nlohmann_json)
