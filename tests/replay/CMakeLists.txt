fleetbrain_add_test(replay fleetbrain::replay)
