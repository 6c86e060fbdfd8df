fleetbrain_add_test(http fleetbrain::http fleetbrain::config)
