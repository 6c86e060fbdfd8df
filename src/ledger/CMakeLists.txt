find_package(absl REQUIRED)
fleetbrain_add_library(ledger fleetbrain::placement fleetbrain::proto fleetbrain::protocol
                       Boost::headers fmt::fmt nlohmann_json::nlohmann_json)
target_link_libraries(fleetbrain_ledger PUBLIC absl::btree)
