# Each source is one libFuzzer program in the `fuzz` preset (scripts/run_fuzzers.sh). Other presets
# only compile them.
file(GLOB sources CONFIGURE_DEPENDS *_fuzzer.cpp)
add_custom_target(fuzzers)
foreach(source IN LISTS sources)
  get_filename_component(name ${source} NAME_WE)
  if(FLEETBRAIN_SANITIZERS MATCHES fuzzer-no-link)
    add_executable(${name} ${source})
    target_link_options(${name} PRIVATE -fsanitize=fuzzer)
  else()
    add_library(${name} OBJECT ${source})
  endif()
  target_compile_options(${name} PRIVATE ${FLEETBRAIN_WARNINGS})
  target_include_directories(${name} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name} PRIVATE
    fleetbrain::brain fleetbrain::peer fleetbrain::replica fleetbrain::robot fleetbrain::sim_disk)
  add_dependencies(fuzzers ${name})
endforeach()
