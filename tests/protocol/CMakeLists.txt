fleetbrain_add_test(protocol fleetbrain::protocol)
