fleetbrain_add_test(common fleetbrain::common)
