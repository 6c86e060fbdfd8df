fleetbrain_add_library(motion fleetbrain::common)
