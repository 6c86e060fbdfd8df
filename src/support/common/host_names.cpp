#include "support/common/host_names.h"

#include <algorithm>
#include <cctype>
#include <deque>

#include "support/common/text.h"
#include "support/common/thread_start.h"

namespace fleetbrain {

bool has_host_name(std::string_view address) {
  const std::string_view host = take_token(address, ':');
  const auto is_name_character = [](unsigned char character) {
    return std::isalnum(character) != 0 || character == '.' || character == '-' || character == '_';
  };
  return parse_integer<std::uint16_t>(address).value_or(0) != 0 &&
         std::ranges::all_of(host, is_name_character) &&
         host.find_first_not_of("0123456789.") != std::string_view::npos;
}

ResolvedNames resolve_names(const std::vector<std::string>& addresses) {
  constexpr std::size_t kMaxThreadCount = 32;
  using Lookup = std::shared_future<Result<std::vector<Endpoint>>>;
  std::map<std::string_view, Lookup> lookups;
  std::deque<Lookup> recent_lookups;
  for (std::string_view address : addresses) {
    const std::string_view host = take_token(address, ':');
    if (Lookup& lookup = lookups[host]; !lookup.valid()) {
      // The lookup is deferred only if no thread can start.
      lookup = std::async(std::launch::async | std::launch::deferred,
                          [host] { return resolve_endpoints(std::string(host) + ":0"); });
      recent_lookups.push_back(lookup);
    }
    if (recent_lookups.size() == kMaxThreadCount) {
      recent_lookups.front().wait();
      recent_lookups.pop_front();
    }
  }
  ResolvedNames names;
  for (const std::string& address : addresses) {
    std::string_view port = address;
    Result<std::vector<Endpoint>> endpoints = lookups[take_token(port, ':')].get();
    if (endpoints) {
      for (Endpoint& endpoint : *endpoints) {
        endpoint.port = parse_integer<std::uint16_t>(port).value_or(0);
      }
    }
    names.emplace(address, std::move(endpoints));
  }
  return names;
}

std::optional<ResolvedNames> NameRefresher::poll_names(Duration now, bool is_urgent) {
  is_urgent_ = is_urgent_ || is_urgent;
  if (lookup_.valid() && lookup_.wait_for(0s) == std::future_status::ready) {
    last_result_time_ = now;
    return lookup_.get();
  }
  if (!lookup_.valid() && !addresses_.empty() &&
      now >= last_result_time_ + (is_urgent_ ? kUrgentInterval : kRoutineInterval)) {
    is_urgent_ = false;
    std::packaged_task task(resolve_names);
    lookup_ = task.get_future();
    // getaddrinfo cannot be interrupted, so the thread owns all that it uses.
    if (Result<std::thread> thread = create_thread(std::move(task), addresses_)) {
      thread->detach();
    } else {
      lookup_ = {};
      last_result_time_ = now;
      is_urgent_ = true;
    }
  }
  return std::nullopt;
}

}  // namespace fleetbrain
