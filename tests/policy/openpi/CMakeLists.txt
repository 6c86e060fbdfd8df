fleetbrain_add_test(openpi_policy fleetbrain::openpi_policy fleetbrain::python_policy
                    fleetbrain::config)
