fleetbrain_add_test(sim_virtual fleetbrain::sim_fuzz)

file(GLOB regressions CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR}/regressions
     regressions/*.toml)
add_test(NAME sim_virtual.regressions
         COMMAND ${PROJECT_SOURCE_DIR}/scripts/check_expected_failures.py
                 ${PROJECT_SOURCE_DIR}/.ci/expected_failures.txt regressions
                 ${PROJECT_SOURCE_DIR}/benchmarks/run_scenarios.py --virtual --jobs 2
                 --fleetsim $<TARGET_FILE:fleetsim> ${regressions}
         WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR}/regressions)
set_tests_properties(sim_virtual.regressions PROPERTIES LABELS sim_virtual PROCESSORS 2 TIMEOUT 750)
