fleetbrain_add_test(sim_history fleetbrain::sim_history)
