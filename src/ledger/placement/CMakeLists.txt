fleetbrain_add_library(placement fleetbrain::common fleetbrain::proto fleetbrain::config)
