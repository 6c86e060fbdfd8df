fleetbrain_add_library(robot fleetbrain::protocol fleetbrain::video Threads::Threads ZLIB::ZLIB)
target_compile_definitions(fleetbrain_robot PRIVATE FLEETBRAIN_SDK_VERSION="${PROJECT_VERSION}")
