fleetbrain_add_library(replay fleetbrain::brain fleetbrain::image_policy fleetbrain::python_policy
                       fleetbrain::robot)
