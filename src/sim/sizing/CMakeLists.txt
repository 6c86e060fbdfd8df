fleetbrain_add_library(sim_sizing fleetbrain::sim_report nlohmann_json::nlohmann_json)
