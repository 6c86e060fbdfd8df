fleetbrain_add_library(brain fleetbrain::protocol fleetbrain::placement Boost::headers)
# Position-independent code otherwise inlines no exported function. The core is serial, so its time
# sets a brain's highest rate.
target_compile_options(fleetbrain_brain PRIVATE -fno-semantic-interposition)
