fleetbrain_add_test(toml_reader fleetbrain::toml_reader)
