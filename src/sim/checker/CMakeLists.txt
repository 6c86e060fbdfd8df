# Must not link any product library: the checker shares no decision code with it.
fleetbrain_add_library(sim_checker fleetbrain::sim_history fleetbrain::sim_scenario Threads::Threads)
