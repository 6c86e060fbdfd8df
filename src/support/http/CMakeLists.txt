fleetbrain_add_library(http fleetbrain::net fleetbrain::tls OpenSSL::SSL)
target_link_libraries(fleetbrain_http PRIVATE nlohmann_json::nlohmann_json)
