pkg_check_modules(zstd REQUIRED IMPORTED_TARGET libzstd)

fleetbrain_add_executable(fleetbrain fleetbrain::server fleetbrain::robot fleetbrain::options
                          fleetbrain::replay nlohmann_json::nlohmann_json PkgConfig::zstd)

fleetbrain_use_mimalloc(fleetbrain)
