#pragma once

#include <vector>

#include "robot/session/path_state.h"

namespace fleetbrain {

// The PathState of each brain that the robot has recently used or probed through one interface.
class PathTable {
 public:
  explicit PathTable(Duration max_jitter) : max_jitter_(max_jitter), active_({}, max_jitter) {}

  // The path of the requests.
  [[nodiscard]] const PathState& get_active_path() const { return active_; }
  PathState& get_active_path() { return active_; }
  // nullptr for a brain without a record.
  [[nodiscard]] const PathState* find_path(const Endpoint& brain) const;
  // Adds the path if it is new. The reference is valid until the next call of a non-const function.
  PathState& use_path(const Endpoint& brain);
  // Makes the path to `brain` the active one.
  void select_path(const Endpoint& brain);

 private:
  Duration max_jitter_;
  PathState active_;
  std::vector<PathState> others_;  // The most recently used is last.
};

}  // namespace fleetbrain
