fleetbrain_add_library(sim_arm fleetbrain::policy fleetbrain::robot fleetbrain::sim_history
                       fleetbrain::sim_scenario)
