fleetbrain_add_library(sim_scenario
  fleetbrain::common fleetbrain::toml_reader fmt::fmt Boost::headers)
