fleetbrain_add_library(site_fixture fleetbrain::ledger)
target_include_directories(fleetbrain_site_fixture PUBLIC ${PROJECT_SOURCE_DIR}/tests)
