fleetbrain_add_subdirectories(.)
