#include "policy/openpi/server_resolver.h"

#include <algorithm>

#include "support/common/thread_start.h"

namespace fleetbrain {

void ServerResolver::collect_lookup(Duration timeout) {
  if (lookup_.valid() && lookup_.wait_for(timeout) == std::future_status::ready) {
    if (Endpoints endpoints = lookup_.get(); endpoints || !endpoints_) {
      endpoints_ = std::move(endpoints);
    }
  }
}

ServerResolver::Endpoints ServerResolver::get_endpoints(BrainTime deadline,
                                                        const std::atomic<bool>& is_cancelled) {
  constexpr Duration kCancelPollPeriod = 20ms;
  collect_lookup(0ns);
  if (!lookup_.valid()) {
    std::packaged_task<Endpoints()> task(resolve_host_);
    std::future<Endpoints> lookup = task.get_future();
    if (Result<std::thread> thread = create_thread(std::move(task))) {
      thread->detach();
      lookup_ = std::move(lookup);
    } else if (!endpoints_) {
      return thread.error();
    }
  }
  while (!endpoints_ && lookup_.valid()) {
    if (is_cancelled || read_brain_clock() >= deadline) {
      return Error{is_cancelled ? "resolve: cancelled" : "resolve: timed out"};
    }
    collect_lookup(kCancelPollPeriod);
  }
  if (endpoints_) {
    std::ranges::rotate(*endpoints_, std::ranges::find(*endpoints_, preferred_endpoint_));
  }
  return endpoints_;
}

}  // namespace fleetbrain
