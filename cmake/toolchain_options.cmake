# Compiler cache, linker, warnings and sanitizers.

find_program(CCACHE_PROGRAM ccache)
if(CCACHE_PROGRAM)
  # Paths relative to the checkout let all worktrees share one cache.
  set(CMAKE_CXX_COMPILER_LAUNCHER env CCACHE_BASEDIR=${PROJECT_SOURCE_DIR} CCACHE_NOHASHDIR=1
      ${CCACHE_PROGRAM})
endif()
add_compile_options(-fmacro-prefix-map=${PROJECT_SOURCE_DIR}/=)

find_program(MOLD_PROGRAM mold)
if(MOLD_PROGRAM AND NOT CMAKE_CROSSCOMPILING)
  add_link_options(-fuse-ld=mold)
endif()
add_link_options(LINKER:--as-needed)

set(FLEETBRAIN_WARNINGS -Wall -Wextra -Wpedantic -Wshadow -Wconversion -Wnon-virtual-dtor
    -Woverloaded-virtual -Wimplicit-fallthrough
    # Designated initializers omit fields on purpose.
    -Wno-missing-field-initializers -Wno-sign-conversion)
if(CMAKE_CXX_COMPILER_ID STREQUAL "GNU")
  # g++ 12 reports false positives inside std::string (GCC bug 105651) and std::optional (80635).
  list(APPEND FLEETBRAIN_WARNINGS -Wno-restrict -Wno-maybe-uninitialized)
  # A unity build includes the .cpp files, which g++ then checks as if they were headers.
  list(APPEND FLEETBRAIN_WARNINGS -Wno-subobject-linkage)
  # Asio uses std::atomic_thread_fence, which ThreadSanitizer does not model.
  list(APPEND FLEETBRAIN_WARNINGS -Wno-tsan)
endif()

set(FLEETBRAIN_SANITIZERS "" CACHE STRING "Value of -fsanitize=; empty for none")
if(FLEETBRAIN_SANITIZERS)
  add_compile_options(-fsanitize=${FLEETBRAIN_SANITIZERS} -fno-sanitize-recover=all
                      -fno-omit-frame-pointer)
  add_link_options(-fsanitize=${FLEETBRAIN_SANITIZERS})
endif()
