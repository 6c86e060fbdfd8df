fleetbrain_add_library(peer fleetbrain::net fleetbrain::config)
