pkg_check_modules(nghttp2 IMPORTED_TARGET libnghttp2)
if(nghttp2_FOUND)
  fleetbrain_add_executable(ledger_load fleetbrain::config fleetbrain::http PkgConfig::nghttp2 CLI11::CLI11)
endif()
