find_package(absl REQUIRED)
fleetbrain_add_library(sim_disk fleetbrain::common absl::btree)
