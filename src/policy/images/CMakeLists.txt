fleetbrain_add_library(image_policy fleetbrain::protocol)
