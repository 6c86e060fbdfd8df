fleetbrain_add_executable(wifi_open_loop fleetbrain::sim_world CLI11::CLI11)
target_sources(wifi_open_loop PRIVATE ${PROJECT_SOURCE_DIR}/tests/sim/world/open_loop_load.cpp)
target_include_directories(wifi_open_loop PRIVATE ${PROJECT_SOURCE_DIR}/tests)
