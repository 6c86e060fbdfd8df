fleetbrain_add_library(config fleetbrain::protocol fleetbrain::toml_reader)
target_link_libraries(fleetbrain_config PRIVATE OpenSSL::Crypto PkgConfig::sodium)
