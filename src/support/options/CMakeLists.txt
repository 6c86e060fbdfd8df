fleetbrain_add_library(options fleetbrain::common CLI11::CLI11)
