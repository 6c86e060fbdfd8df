fleetbrain_add_test(replica fleetbrain::replica fleetbrain::storage fleetbrain::sim_disk)
