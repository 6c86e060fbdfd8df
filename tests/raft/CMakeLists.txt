fleetbrain_add_test(raft fleetbrain::raft)
