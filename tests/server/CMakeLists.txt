fleetbrain_add_test(server fleetbrain::server)
