fleetbrain_add_executable(fleetsim
  fleetbrain::sim_report
  fleetbrain::sim_virtual
  CLI11::CLI11
  nlohmann_json::nlohmann_json)
