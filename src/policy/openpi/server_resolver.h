#pragma once

#include <atomic>
#include <functional>
#include <future>
#include <string>
#include <vector>

#include "fleetbrain/time.h"
#include "support/common/endpoint.h"

namespace fleetbrain {

// The addresses of one server. Lookups run on a thread for which the destructor does not wait.
class ServerResolver {
 public:
  using Endpoints = Result<std::vector<Endpoint>>;

  // `resolve_host` may block, and must own all that it uses.
  explicit ServerResolver(std::function<Endpoints()> resolve_host)
      : resolve_host_(std::move(resolve_host)) {}

  // Starts a lookup, and returns the newest addresses, which a failed lookup does not replace.
  // Waits for the lookup only while no address is known.
  Endpoints get_endpoints(BrainTime deadline, const std::atomic<bool>& is_cancelled);
  // Later results start with `endpoint`, if the host still has it.
  void prefer_endpoint(const Endpoint& endpoint) { preferred_endpoint_ = endpoint; }

 private:
  void collect_lookup(Duration timeout);

  std::function<Endpoints()> resolve_host_;
  std::future<Endpoints> lookup_;
  Endpoints endpoints_ = Error{"resolve: no lookup has finished"};
  Endpoint preferred_endpoint_;
};

}  // namespace fleetbrain
