fleetbrain_add_test(sim_checker fleetbrain::sim_checker)
