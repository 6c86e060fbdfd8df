fleetbrain_add_library(policy fleetbrain::motion Threads::Threads)
