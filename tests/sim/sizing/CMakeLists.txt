fleetbrain_add_test(sim_sizing fleetbrain::sim_sizing nlohmann_json::nlohmann_json)
