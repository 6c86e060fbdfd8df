fleetbrain_add_test(sim_world fleetbrain::sim_world)
