fleetbrain_add_library(robot fleetbrain::protocol Threads::Threads)
