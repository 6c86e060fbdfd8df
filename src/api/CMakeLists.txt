find_package(absl REQUIRED)
fleetbrain_add_library(api fleetbrain::config fleetbrain::http fleetbrain::ledger
                       nlohmann_json::nlohmann_json absl::strings absl::time)

# The dashboard's files become string literals, which dashboard_routes.cpp includes.
file(GLOB web_files CONFIGURE_DEPENDS
     ${PROJECT_SOURCE_DIR}/web/*.html ${PROJECT_SOURCE_DIR}/web/*.css ${PROJECT_SOURCE_DIR}/web/*.js)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${web_files})
set(web_entries "")
foreach(web_file IN LISTS web_files)
  get_filename_component(name ${web_file} NAME)
  file(READ ${web_file} content)
  string(APPEND web_entries "WebFile{\"${name}\", R\"web_file(${content})web_file\"},\n")
endforeach()
file(CONFIGURE OUTPUT ${PROJECT_BINARY_DIR}/generated/web_files.inc CONTENT "@web_entries@" @ONLY)
