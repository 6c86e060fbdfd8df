fleetbrain_add_test(peer fleetbrain::peer)
