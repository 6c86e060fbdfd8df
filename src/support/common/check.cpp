#include "support/common/check.h"

#include <cstdio>
#include <cstdlib>

namespace fleetbrain {

void fail_check(const char* condition, const char* file, int line) noexcept {
  std::fprintf(stderr, "%s:%d: CHECK failed: %s\n", file, line, condition);
  std::abort();
}

}  // namespace fleetbrain
