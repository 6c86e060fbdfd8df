#pragma once

#include <future>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "fleetbrain/time.h"
#include "support/common/endpoint.h"

namespace fleetbrain {

// By "HOST:PORT". The order is the resolver's, because releases 0.1.0 to 0.3.0 use only its first
// result. A DNS server may rotate it, so compare two results as sets.
using ResolvedNames = std::map<std::string, Result<std::vector<Endpoint>>>;

// True for "HOST:PORT" whose port is not 0, and whose host is a name and not an IP address.
bool has_host_name(std::string_view address);

// Blocks on the resolver. Looks up each host once, and many at a time. Requires has_host_name.
ResolvedNames resolve_names(const std::vector<std::string>& addresses);

// Repeats resolve_names on a background thread. Neither a call nor the destructor waits for it.
class NameRefresher {
 public:
  static constexpr Duration kRoutineInterval = 60s;
  static constexpr Duration kUrgentInterval = 3s;

  explicit NameRefresher(std::vector<std::string> addresses) : addresses_(std::move(addresses)) {}

  // Starts a lookup if one is due, and returns the result of each lookup once. `is_urgent` tells
  // that an address does not answer.
  std::optional<ResolvedNames> poll_names(Duration now, bool is_urgent);

 private:
  std::vector<std::string> addresses_;
  std::future<ResolvedNames> lookup_;
  Duration last_result_time_ = Duration::min();
  bool is_urgent_ = false;
};

}  // namespace fleetbrain
