fleetbrain_add_library(video fleetbrain::protocol PkgConfig::vpx)
# At -O2, g++ 12 does not vectorize the loops over pixels.
target_compile_options(fleetbrain_video PRIVATE -ftree-vectorize)
