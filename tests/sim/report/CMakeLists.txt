fleetbrain_add_test(sim_report fleetbrain::sim_report nlohmann_json::nlohmann_json)
