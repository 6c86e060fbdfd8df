fleetbrain_add_library(net fleetbrain::logging Boost::headers Threads::Threads)
