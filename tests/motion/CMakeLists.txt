fleetbrain_add_test(motion fleetbrain::motion)
