fleetbrain_add_library(sim_fuzz fleetbrain::sim_virtual fleetbrain::sim_report)
