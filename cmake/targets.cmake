# A directory with a CMakeLists.txt is one target. Its sources are the .cpp files in it and in its
# subdirectories, except those that have a CMakeLists.txt of their own.

# Adds every directory below `parent` that has a CMakeLists.txt.
function(fleetbrain_add_subdirectories parent)
  file(GLOB_RECURSE lists CONFIGURE_DEPENDS ${CMAKE_CURRENT_SOURCE_DIR}/${parent}/CMakeLists.txt)
  if(FLEETBRAIN_SDK_ONLY)
    list(FILTER lists INCLUDE REGEX "/(common|motion|protocol|robot|video)/CMakeLists.txt$")
  endif()
  foreach(list_file IN LISTS lists)
    get_filename_component(directory ${list_file} DIRECTORY)
    add_subdirectory(${directory})
  endforeach()
endfunction()

function(fleetbrain_configure_target target)
  file(GLOB sources CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} *.cpp */*.cpp)
  file(GLOB lists RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} */CMakeLists.txt)
  foreach(list_file IN LISTS lists)
    get_filename_component(directory ${list_file} DIRECTORY)
    list(FILTER sources EXCLUDE REGEX "^${directory}/")
  endforeach()
  target_sources(${target} PRIVATE ${sources})
  target_compile_options(${target} PRIVATE ${FLEETBRAIN_WARNINGS})
  set_target_properties(${target} PROPERTIES COMPILE_WARNING_AS_ERROR ON)
  target_include_directories(${target} PUBLIC
    $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include> $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/src>)
  target_link_libraries(${target} PUBLIC ${ARGN})
endfunction()

# Defines the static library fleetbrain_<name>, alias fleetbrain::<name>, linked to ARGN.
function(fleetbrain_add_library name)
  add_library(fleetbrain_${name} STATIC)
  add_library(fleetbrain::${name} ALIAS fleetbrain_${name})
  set_target_properties(fleetbrain_${name} PROPERTIES EXPORT_NAME ${name})
  fleetbrain_configure_target(fleetbrain_${name} ${ARGN})
endfunction()

# Defines the program bin/<name>, linked to ARGN.
function(fleetbrain_add_executable name)
  add_executable(${name})
  fleetbrain_configure_target(${name} ${ARGN})
endfunction()

# glibc's allocator takes 12% of a loaded brain's CPU time (journal/decisions/brain/brain_wakeups.md), and as much of
# a virtual run's. A sanitizer brings its own.
function(fleetbrain_use_mimalloc target)
  if(NOT FLEETBRAIN_SANITIZERS)
    find_library(MIMALLOC_LIBRARY mimalloc REQUIRED)
    target_link_options(${target} PRIVATE
                        LINKER:--push-state,--no-as-needed,${MIMALLOC_LIBRARY},--pop-state)
    target_compile_definitions(${target} PRIVATE FLEETBRAIN_USES_MIMALLOC)
  endif()
endfunction()

# Compiles the *_test.cpp files of `target` in batches, because headers and their templates take
# most of the compile time. The batches include copies in which each file's anonymous namespace is
# nested in a namespace of its own, so that two files may define the same name.
function(fleetbrain_batch_test_sources target)
  get_target_property(sources ${target} SOURCES)
  set(test_sources ${sources})
  list(FILTER test_sources INCLUDE REGEX "_test\\.cpp$")
  list(REMOVE_ITEM sources ${test_sources})
  # -Og halves the compile time of test bodies. The other files hold simulations, which need -O2.
  target_compile_options(${target} PRIVATE -Og)
  set_source_files_properties(${sources} PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON COMPILE_OPTIONS -O2)
  foreach(source IN LISTS test_sources)
    get_filename_component(path ${source} ABSOLUTE)
    file(RELATIVE_PATH relative_path ${PROJECT_SOURCE_DIR} ${path})
    string(MAKE_C_IDENTIFIER ${source} identifier)
    set(copy ${CMAKE_CURRENT_BINARY_DIR}/${identifier}.cpp)
    add_custom_command(OUTPUT ${copy} DEPENDS ${path} VERBATIM COMMENT "Copying ${relative_path}"
      COMMAND sed -e "1i #line 1 \"${relative_path}\""
                  -e "s|^namespace {$|namespace ${identifier} { namespace {|"
                  -e "s|^}  // namespace$|}}|" ${path} > ${copy})
    list(APPEND copies ${copy})
    get_filename_component(directory ${path} DIRECTORY)
    target_include_directories(${target} PRIVATE ${directory})
  endforeach()
  # Without a target of their own, the copies would wait for the libraries that `target` links.
  add_custom_target(${target}_copies DEPENDS ${copies})
  add_dependencies(${target} ${target}_copies)
  list(APPEND sources ${copies})
  set_target_properties(${target} PROPERTIES SOURCES "${sources}" UNITY_BUILD ON
                        UNITY_BUILD_BATCH_SIZE 12)
endfunction()

# Defines the GoogleTest program bin/<name>_test, linked to ARGN, with the CTest label <name>.
function(fleetbrain_add_test name)
  fleetbrain_add_executable(${name}_test ${ARGN} GTest::gmock GTest::gtest_main)
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_compile_definitions(${name}_test PRIVATE
    FLEETBRAIN_SOURCE_DIRECTORY="${PROJECT_SOURCE_DIR}")
  if(FLEETBRAIN_UNITY_BUILD)
    fleetbrain_batch_test_sources(${name}_test)
  endif()
  gtest_discover_tests(${name}_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60 NO_PRETTY_VALUES
                       PROPERTIES LABELS ${name} TIMEOUT 600)
endfunction()

# Defines the CTest test `name`, which runs pytest with ARGN. It counts as several jobs, because it
# runs clusters of real processes. Their files and logs stay in pytest/<name> until its next run.
function(fleetbrain_add_pytest name label)
  file(MAKE_DIRECTORY ${PROJECT_BINARY_DIR}/pytest)
  add_test(NAME ${name} COMMAND /usr/bin/python3 -B -m pytest -q -rfEs -p no:cacheprovider
                                --basetemp ${PROJECT_BINARY_DIR}/pytest/${name} ${ARGN})
  set_tests_properties(${name} PROPERTIES LABELS ${label} TIMEOUT 600 PROCESSORS 4
    ENVIRONMENT FLEETBRAIN_BINARY_DIRECTORY=${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
endfunction()

# Marks the CTest tests in ARGN as judging processes against the wall clock, so that CTest leaves
# them idle cores. See scripts/test.sh for sanitizer builds.
function(fleetbrain_mark_real_time_tests)
  set_property(TEST ${ARGN} APPEND PROPERTY LABELS real_time)
  set_property(TEST ${ARGN} PROPERTY PROCESSORS 6)
endfunction()
