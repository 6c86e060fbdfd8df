fleetbrain_add_test(api fleetbrain::api fleetbrain::site_fixture)
