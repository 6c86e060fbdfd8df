find_package(absl REQUIRED)
find_package(prometheus-cpp REQUIRED)
pkg_check_modules(gcrypt REQUIRED IMPORTED_TARGET libgcrypt)
fleetbrain_add_library(server fleetbrain::api fleetbrain::brain fleetbrain::policy
                       fleetbrain::peer fleetbrain::recovery fleetbrain::replica fleetbrain::storage)
target_link_libraries(fleetbrain_server PRIVATE absl::strings prometheus-cpp::core nlohmann_json::nlohmann_json
                      fleetbrain::image_policy PkgConfig::gcrypt fleetbrain::openpi_policy fleetbrain::python_policy)
target_compile_definitions(fleetbrain_server PUBLIC FLEETBRAIN_VERSION="${PROJECT_VERSION}")
