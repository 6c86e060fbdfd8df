fleetbrain_add_library(policy fleetbrain::common Threads::Threads)
