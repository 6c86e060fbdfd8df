fleetbrain_add_library(tls Boost::headers OpenSSL::SSL)
