fleetbrain_add_executable(fleetbrain fleetbrain::server fleetbrain::robot CLI11::CLI11
                          nlohmann_json::nlohmann_json)

fleetbrain_use_mimalloc(fleetbrain)
