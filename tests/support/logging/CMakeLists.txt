fleetbrain_add_test(logging fleetbrain::logging)
