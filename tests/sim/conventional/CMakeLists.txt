fleetbrain_add_test(sim_conventional fleetbrain::sim_conventional fleetbrain::sim_fuzz)
