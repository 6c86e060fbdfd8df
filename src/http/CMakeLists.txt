fleetbrain_add_library(http fleetbrain::api fleetbrain::net OpenSSL::SSL)
