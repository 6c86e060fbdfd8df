fleetbrain_add_library(action_splice fleetbrain::motion fleetbrain::protocol)
target_link_libraries(fleetbrain_action_splice PRIVATE fmt::fmt)
