fleetbrain_add_executable(ledger_preload fleetbrain::replica fleetbrain::storage
                          fleetbrain::sim_preload fleetbrain::config CLI11::CLI11)
target_link_libraries(ledger_preload PRIVATE ${rocksdb_LINK_LIBRARIES})
fleetbrain_use_mimalloc(ledger_preload)
