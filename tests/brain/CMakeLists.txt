fleetbrain_add_test(brain fleetbrain::brain)
