find_package(JPEG REQUIRED)
fleetbrain_add_library(image_policy fleetbrain::video JPEG::JPEG)
