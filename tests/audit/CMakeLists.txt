# The short version of the independent audit; see docs/audit.md.

add_test(NAME audit.short
         COMMAND /usr/bin/python3 -B -m pytest -q -p no:cacheprovider ${CMAKE_CURRENT_SOURCE_DIR})
set_tests_properties(audit.short PROPERTIES LABELS system TIMEOUT 600
  ENVIRONMENT FLEETBRAIN_BINARY_DIRECTORY=${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
fleetbrain_mark_real_time_tests(audit.short)
