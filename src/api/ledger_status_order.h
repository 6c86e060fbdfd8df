#pragma once

#include <utility>

namespace fleetbrain {

// Compares two JSON responses of the ledger routes. If true, `status` is from a leader that was
// deposed before `other_status`, whichever arrived first.
inline bool is_earlier_status(const auto& status, const auto& other_status) {
  const auto get_order = [](const auto& response) {
    return std::pair(response.value("generation", 0ULL), response.value("term", 0ULL));
  };
  return status.contains("term") && get_order(status) < get_order(other_status);
}

}  // namespace fleetbrain
