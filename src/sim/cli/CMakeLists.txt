fleetbrain_add_executable(fleetsim
  fleetbrain::sim_conventional
  fleetbrain::sim_real
  fleetbrain::sim_fuzz
  fleetbrain::sim_report
  fleetbrain::sim_sizing
  fleetbrain::sim_virtual
  fleetbrain::options
  nlohmann_json::nlohmann_json)
# A run starts the program that lies beside this one.
add_dependencies(fleetsim fleetbrain)
fleetbrain_use_mimalloc(fleetsim)
