#include "sim/real/wall_clock_offset.h"

#include <fmt/format.h>
#include <semaphore.h>
#include <sys/mman.h>

#include "support/common/file.h"

namespace fleetbrain::sim {

Result<std::vector<std::string>> make_faketime_environment(
    const std::filesystem::path& offset_path) {
  const char* configured_library = std::getenv("FLEETSIM_FAKETIME_LIBRARY");
  const std::filesystem::path library =
      configured_library != nullptr ? configured_library : FLEETBRAIN_FAKETIME_LIBRARY;
  if (!std::filesystem::exists(library)) {
    return Error{fmt::format("the clock_jump fault needs {}: install the package libfaketime",
                             library.string())};
  }
  return std::vector<std::string>{
      "LD_PRELOAD=" + library.string(), "FAKETIME_TIMESTAMP_FILE=" + offset_path.string(),
      "FAKETIME_CACHE_DURATION=1", "FAKETIME_DONT_FAKE_MONOTONIC=1",
      "FAKETIME_FORCE_MONOTONIC_FIX=0", "NO_FAKE_STAT=1",
      // AddressSanitizer otherwise refuses to start behind a preloaded library.
      "ASAN_OPTIONS=verify_asan_link_order=0"};
}

Result<> write_wall_clock_offset(const std::filesystem::path& offset_path, Duration offset) {
  return replace_file(offset_path, fmt::format("{:+.9f}\n", to_seconds(offset)));
}

void remove_faketime_objects(pid_t pid) {
  shm_unlink(fmt::format("/faketime_shm_{}", pid).c_str());
  sem_unlink(fmt::format("/faketime_sem_{}", pid).c_str());
}

}  // namespace fleetbrain::sim
