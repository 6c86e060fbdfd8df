fleetbrain_add_library(replica fleetbrain::ledger fleetbrain::placement fleetbrain::raft fleetbrain::proto Boost::headers fmt::fmt)
