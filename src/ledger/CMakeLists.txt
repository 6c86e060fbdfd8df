fleetbrain_add_library(ledger fleetbrain::placement fleetbrain::proto fleetbrain::protocol fmt::fmt)
