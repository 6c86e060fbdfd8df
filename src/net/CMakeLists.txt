fleetbrain_add_library(net fleetbrain::logging fleetbrain::protocol Boost::headers Threads::Threads)
target_link_libraries(fleetbrain_net PRIVATE PkgConfig::sodium)
