fleetbrain_add_test(ledger fleetbrain::sim_preload fleetbrain::site_fixture)
