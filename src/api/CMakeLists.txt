fleetbrain_add_library(api fleetbrain::config fleetbrain::ledger nlohmann_json::nlohmann_json)
