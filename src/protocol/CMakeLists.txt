fleetbrain_add_library(protocol fleetbrain::common fleetbrain::robot_proto PkgConfig::sodium)
