fleetbrain_add_test(pick_crash fleetbrain::brain fleetbrain::replica fleetbrain::sim_arm
                    fleetbrain::sim_disk fleetbrain::storage)
target_sources(pick_crash_test PRIVATE ../../ledger/replica/test_cluster.cpp)
