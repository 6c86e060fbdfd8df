pkg_check_modules(zstd REQUIRED IMPORTED_TARGET libzstd)
pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET libxxhash)
fleetbrain_add_library(sim_history fleetbrain::common Boost::headers)
target_link_libraries(fleetbrain_sim_history PRIVATE
  PkgConfig::zstd PkgConfig::xxhash nlohmann_json::nlohmann_json)
