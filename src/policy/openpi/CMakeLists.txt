find_library(MSGPUCK_LIBRARY msgpuck REQUIRED)
fleetbrain_add_library(openpi_policy fleetbrain::action_splice fleetbrain::python_policy Threads::Threads)
target_link_libraries(fleetbrain_openpi_policy PRIVATE fleetbrain::config fleetbrain::tls
                      nlohmann_json::nlohmann_json ${MSGPUCK_LIBRARY})
