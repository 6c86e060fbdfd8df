fleetbrain_add_test(net fleetbrain::net)
