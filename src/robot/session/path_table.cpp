#include "robot/session/path_table.h"

#include <algorithm>
#include <utility>

namespace fleetbrain {
namespace {

// The standby, and the paths that a robot leaves in one fault.
constexpr std::size_t kMaxOtherPathCount = 7;

}  // namespace

const PathState* PathTable::find_path(const Endpoint& brain) const {
  if (active_.get_brain() == brain) {
    return &active_;
  }
  const auto path = std::ranges::find(others_, brain, &PathState::get_brain);
  return path != others_.end() ? &*path : nullptr;
}

PathState& PathTable::use_path(const Endpoint& brain) {
  if (active_.get_brain() == brain) {
    return active_;
  }
  if (const auto path = std::ranges::find(others_, brain, &PathState::get_brain);
      path != others_.end()) {
    std::rotate(path, path + 1, others_.end());
    return others_.back();
  }
  if (others_.size() == kMaxOtherPathCount) {
    others_.erase(others_.begin());
  }
  return others_.emplace_back(brain, max_jitter_);
}

void PathTable::select_path(const Endpoint& brain) {
  if (active_.get_brain() == brain) {
    return;
  }
  PathState& path = use_path(brain);
  path.inherit_measurements(active_);
  std::swap(path, active_);
  if (path.get_brain() == Endpoint{}) {
    others_.pop_back();
  }
}

}  // namespace fleetbrain
