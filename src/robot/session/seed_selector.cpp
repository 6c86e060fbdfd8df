#include "robot/session/seed_selector.h"

#include <algorithm>
#include <tuple>

namespace fleetbrain {
namespace {

constexpr std::size_t kMaxProbeTargetCount = 8;
// A seed counts as silent once another one has answered this much later: it has missed two rounds.
constexpr Duration kMaxReplyLag = SeedSelector::kMinProbeInterval * 5 / 2;

}  // namespace

SeedSelector::SeedSelector(std::vector<Endpoint> endpoints, std::uint64_t first_index) {
  std::ranges::rotate(
      endpoints, endpoints.begin() + static_cast<std::ptrdiff_t>(first_index % endpoints.size()));
  seeds_.reserve(endpoints.size());
  for (const Endpoint& endpoint : endpoints) {
    seeds_.push_back({endpoint});
  }
}

void SeedSelector::set_remote_seed(const Endpoint& endpoint) {
  if (std::ranges::count(seeds_, endpoint, &Seed::endpoint) == 0) {
    std::erase_if(seeds_, [](const Seed& seed) { return seed.is_remote; });
    seeds_.push_back({.endpoint = endpoint, .is_remote = true});
  }
}

const Endpoint& SeedSelector::select_call_target() {
  const RobotTime newest_time = find_reference_brain().reply_time;
  Seed& target = *std::ranges::min_element(seeds_, {}, [&](const Seed& seed) {
    return std::tuple(seed.reply_time + kMaxReplyLag < newest_time, seed.is_remote,
                      seed.call_number);
  });
  target.call_number = ++call_count_;
  return target.endpoint;
}

std::vector<Endpoint> SeedSelector::select_probe_targets(RobotTime now, Duration min_interval) {
  if (now < probe_time_ + std::max(min_interval, kMinProbeInterval)) {
    return {};
  }
  probe_time_ = now;
  std::vector<Endpoint> targets(std::min(seeds_.size(), kMaxProbeTargetCount));
  for (Endpoint& target : targets) {
    target = seeds_[probe_index_++ % seeds_.size()].endpoint;
  }
  return targets;
}

const Endpoint& SeedSelector::select_reference_brain(RobotTime now,
                                                     std::span<const Endpoint> excluded) {
  if (const Seed& seed = find_reference_brain(); now < seed.reply_time + kMaxReplyLag) {
    return seed.endpoint;
  }
  for (std::size_t skipped_count = 0;; ++skipped_count) {
    const Endpoint& endpoint = seeds_[reference_index_++ % seeds_.size()].endpoint;
    if (skipped_count == excluded.size() || std::ranges::count(excluded, endpoint) == 0) {
      return endpoint;
    }
  }
}

const SeedSelector::Seed& SeedSelector::find_reference_brain() const {
  return *std::ranges::max_element(seeds_, {}, &Seed::reply_time);
}

bool SeedSelector::record_reply(RobotTime now, const Endpoint& source) {
  const auto seed = std::ranges::find(seeds_, source, &Seed::endpoint);
  if (seed == seeds_.end()) {
    return false;
  }
  seed->reply_time = now;
  return true;
}

void SeedSelector::record_silence(const Endpoint& endpoint) {
  if (const auto seed = std::ranges::find(seeds_, endpoint, &Seed::endpoint);
      seed != seeds_.end()) {
    seed->reply_time = RobotTime::min();
  }
}

}  // namespace fleetbrain
