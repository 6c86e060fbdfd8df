fleetbrain_add_test(placement fleetbrain::placement)
