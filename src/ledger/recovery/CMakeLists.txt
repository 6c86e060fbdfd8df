find_package(absl REQUIRED)
find_package(OpenSSL REQUIRED)
fleetbrain_add_library(recovery fleetbrain::ledger fleetbrain::logging fleetbrain::storage)
target_link_libraries(fleetbrain_recovery PRIVATE absl::strings OpenSSL::Crypto)
