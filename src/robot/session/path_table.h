#pragma once

#include <vector>

#include "robot/session/path_state.h"

namespace fleetbrain {

// The PathState of each brain that the robot has recently used through one network interface.
class PathTable {
 public:
  explicit PathTable(Duration max_jitter) : active_(max_jitter) {}

  // The path of the requests.
  [[nodiscard]] const PathState& get_active_path() const { return active_; }
  PathState& get_active_path() { return active_; }
  // Makes the path to `brain` the active one.
  void select_path(const Endpoint& brain);

 private:
  PathState active_;
  std::vector<PathState> others_;  // The most recently used is last.
};

}  // namespace fleetbrain
