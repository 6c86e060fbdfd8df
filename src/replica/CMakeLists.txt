fleetbrain_add_library(replica fleetbrain::ledger fleetbrain::raft fleetbrain::proto Boost::headers fmt::fmt)
