# The short version of the independent audit; see tests/audit/README.md.

fleetbrain_add_pytest(audit.short system ${CMAKE_CURRENT_SOURCE_DIR})
fleetbrain_mark_real_time_tests(audit.short)
