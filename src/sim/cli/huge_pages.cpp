#include "sim/cli/huge_pages.h"

#include <future>

#ifdef FLEETBRAIN_USES_MIMALLOC
#include <mimalloc.h>
#endif

namespace fleetbrain::sim {

Result<> run_with_huge_pages(const std::function<Result<>()>& task) {
#ifdef FLEETBRAIN_USES_MIMALLOC
  mi_option_enable(mi_option_large_os_pages);
  mi_option_set(mi_option_eager_commit_delay, 0);  // Delayed segments get no huge pages.
#endif
  // The options apply to new segments only, and this thread has one of 32 MiB already.
  return std::async(std::launch::async, task).get();
}

}  // namespace fleetbrain::sim
