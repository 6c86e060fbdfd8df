fleetbrain_add_library(sim_scenario fleetbrain::common fmt::fmt)
