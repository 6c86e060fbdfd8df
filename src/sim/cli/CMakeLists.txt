fleetbrain_add_executable(fleetsim
  fleetbrain::sim_report
  CLI11::CLI11
  nlohmann_json::nlohmann_json)
