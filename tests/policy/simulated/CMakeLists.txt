fleetbrain_add_test(policy fleetbrain::policy)
