fleetbrain_add_test(config fleetbrain::config)
