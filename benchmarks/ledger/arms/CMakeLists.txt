fleetbrain_add_executable(ledger_arms fleetbrain::config fleetbrain::net fleetbrain::proto CLI11::CLI11)
