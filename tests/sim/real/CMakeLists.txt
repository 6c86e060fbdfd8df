fleetbrain_add_test(sim_real fleetbrain::sim_real fleetbrain::power_loss)
