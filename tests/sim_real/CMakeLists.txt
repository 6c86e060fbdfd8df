fleetbrain_add_test(sim_real fleetbrain::sim_real)
