fleetbrain_add_library(raft fleetbrain::common fleetbrain::proto fmt::fmt)
