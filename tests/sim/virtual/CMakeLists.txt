fleetbrain_add_test(sim_virtual fleetbrain::sim_fuzz)
