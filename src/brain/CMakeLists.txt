fleetbrain_add_library(brain fleetbrain::protocol fleetbrain::placement Boost::headers)
