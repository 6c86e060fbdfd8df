fleetbrain_add_executable(chunk_load fleetbrain::config fleetbrain::policy fleetbrain::motion
                          fleetbrain::protocol CLI11::CLI11 fmt::fmt)
