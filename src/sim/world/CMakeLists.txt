fleetbrain_add_library(sim_world fleetbrain::sim_scenario fleetbrain::sim_history fleetbrain::http
  fleetbrain::config fleetbrain::placement fleetbrain::policy fleetbrain::robot nlohmann_json::nlohmann_json)
