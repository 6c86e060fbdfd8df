fleetbrain_add_library(sim_virtual fleetbrain::sim_world fleetbrain::sim_arm fleetbrain::sim_disk
  fleetbrain::sim_preload fleetbrain::brain fleetbrain::replica fleetbrain::api Threads::Threads)
