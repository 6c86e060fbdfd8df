fleetbrain_add_test(recovery fleetbrain::recovery)
