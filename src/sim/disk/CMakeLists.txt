fleetbrain_add_library(sim_disk fleetbrain::common)
