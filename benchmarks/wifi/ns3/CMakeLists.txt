# scripts/ci_packages.txt has ns-3, so CI builds and lints this program.
find_library(NS3_WIFI_LIBRARY ns3-wifi)
if(NS3_WIFI_LIBRARY)
  fleetbrain_add_executable(wifi_ns3 fleetbrain::sim_virtual fleetbrain::sim_report CLI11::CLI11
                            ${NS3_WIFI_LIBRARY} ns3-core ns3-mobility ns3-network ns3-propagation)
  target_sources(wifi_ns3 PRIVATE ${PROJECT_SOURCE_DIR}/tests/sim/world/open_loop_load.cpp)
  target_include_directories(wifi_ns3 PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  set_source_files_properties(ns3_network.cpp PROPERTIES COMPILE_OPTIONS -std=c++17)
endif()
