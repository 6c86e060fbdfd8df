#pragma once

#include <functional>

#include "fleetbrain/result.h"

namespace fleetbrain::sim {

// Calls `task`, and asks the kernel for transparent huge pages for all that is allocated from now
// on. A virtual run of a large fleet gains 8% of CPU time; see
// journal/decisions/testing/virtual_time.md.
Result<> run_with_huge_pages(const std::function<Result<>()>& task);

}  // namespace fleetbrain::sim
