fleetbrain_add_library(sim_real fleetbrain::config fleetbrain::http fleetbrain::peer fleetbrain::replica
                       fleetbrain::sim_arm fleetbrain::sim_preload fleetbrain::sim_world
                       fleetbrain::storage)
# Loaded into child processes at run time, and only by scenarios with a clock_jump.
set(faketime_library /usr/lib/${CMAKE_LIBRARY_ARCHITECTURE}/faketime/libfaketimeMT.so.1)
target_compile_definitions(fleetbrain_sim_real PRIVATE
  FLEETBRAIN_FAKETIME_LIBRARY="${faketime_library}")
