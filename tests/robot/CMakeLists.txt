fleetbrain_add_test(robot fleetbrain::robot)
