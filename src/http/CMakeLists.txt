fleetbrain_add_library(http fleetbrain::api fleetbrain::net fleetbrain::tls OpenSSL::SSL)
