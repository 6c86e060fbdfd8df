fleetbrain_add_test(video fleetbrain::video)
