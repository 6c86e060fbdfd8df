fleetbrain_add_library(sim_preload fleetbrain::ledger)
