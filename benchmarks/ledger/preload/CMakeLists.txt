fleetbrain_add_executable(ledger_preload fleetbrain::replica fleetbrain::storage
                          fleetbrain::sim_preload fleetbrain::config CLI11::CLI11)
