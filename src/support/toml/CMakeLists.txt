fleetbrain_add_library(toml_reader fleetbrain::common fmt::fmt)
target_link_libraries(fleetbrain_toml_reader PRIVATE tomlplusplus::tomlplusplus)
