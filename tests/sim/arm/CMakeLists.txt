fleetbrain_add_test(sim_arm fleetbrain::sim_arm)
