"""Python interfaces of fleetbrain: the modules client, policy and robot."""
