fleetbrain_add_executable(fleetbrain fleetbrain::server fleetbrain::robot CLI11::CLI11
                          nlohmann_json::nlohmann_json)

# glibc's allocator takes 12% of a loaded brain's CPU time (journal/brain-wakeups.md). A sanitizer
# brings its own.
if(NOT FLEETBRAIN_SANITIZERS)
  find_library(MIMALLOC_LIBRARY mimalloc REQUIRED)
  target_link_options(fleetbrain PRIVATE
                      LINKER:--push-state,--no-as-needed,${MIMALLOC_LIBRARY},--pop-state)
endif()
