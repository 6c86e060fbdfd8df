#include "robot/seed_selector.h"

#include <algorithm>

namespace fleetbrain {
namespace {

constexpr std::size_t kMaxProbeTargetCount = 8;
constexpr Duration kAnswerLifetime = 700ms;  // Two rounds of probes.

}  // namespace

SeedSelector::SeedSelector(std::vector<Endpoint> endpoints, std::uint64_t first_index)
    : endpoints_(std::move(endpoints)),
      answer_expiries_(endpoints_.size(), RobotTime::min()),
      index_(first_index % endpoints_.size()) {}

void SeedSelector::select_next_seed(RobotTime now) {
  for (std::size_t distance = 1; distance <= endpoints_.size(); ++distance) {
    if (const std::size_t index = (index_ + distance) % endpoints_.size();
        now < answer_expiries_[index]) {
      index_ = index;
      return;
    }
  }
  index_ = (index_ + 1) % endpoints_.size();
}

std::vector<Endpoint> SeedSelector::list_probe_targets() const {
  std::vector<Endpoint> targets(std::min(endpoints_.size(), kMaxProbeTargetCount));
  for (std::size_t distance = 0; distance < targets.size(); ++distance) {
    targets[distance] = endpoints_[(index_ + distance) % endpoints_.size()];
  }
  return targets;
}

bool SeedSelector::record_answer(RobotTime now, const Endpoint& source) {
  const auto seed = std::ranges::find(endpoints_, source);
  if (seed == endpoints_.end()) {
    return false;
  }
  const std::size_t index = seed - endpoints_.begin();
  answer_expiries_[index] = now + kAnswerLifetime;
  // Following every answer would undo the rotation, and could keep to a seed without a ledger.
  index_ = now < answer_expiries_[index_] ? index_ : index;
  return true;
}

}  // namespace fleetbrain
