fleetbrain_add_test(storage fleetbrain::storage fleetbrain::sim_disk fleetbrain::power_loss)
