fleetbrain_add_library(protocol fleetbrain::motion fleetbrain::robot_proto PkgConfig::sodium
                       PkgConfig::turbojpeg)
