#pragma once

#include <map>
#include <string>
#include <vector>

#include "config/cluster_config.h"
#include "proto/load.pb.h"

namespace fleetbrain {

// A brain of the pool that reports to the site.
struct RolloutBrain {
  BrainId id;
  std::string zone;
  bool is_home = false;
  std::uint32_t rack = 0;
  proto::LoadReport report;
  bool has_path_fault = false;  // As in BrainLoad.

  [[nodiscard]] bool is_changing() const { return !report.model().target_version().empty(); }
  [[nodiscard]] bool serves_version(const std::string& version) const {
    return report.can_serve() && !is_changing() && report.model_version() == version;
  }
};

// Decides which brains change their version now, so that the others keep carrying the robots. Sites
// that share brains choose them in the same order, and each counts the changes of all.
class SwitchPlanner {
 public:
  // While `rollout` runs, `new_count` of `brains` should have its new version.
  void update_orders(BrainTime now, const proto::Rollout& rollout,
                     const std::vector<RolloutBrain>& brains, std::size_t new_count,
                     const ControlConfig& control);

  // Empty if the brain should keep its version.
  [[nodiscard]] std::string get_target_version(BrainId brain_id) const;
  // Why the newest call has left a brain on the wrong version, if it will not pass by itself.
  [[nodiscard]] const std::string& get_obstacle() const { return obstacle_; }

 private:
  struct Order {
    std::string version;
    BrainTime time;
  };

  std::map<BrainId, Order> orders_;
  std::string obstacle_;
};

// The highest load at which every robot keeps the minimum rate, with a tenth to spare.
inline double get_max_tolerable_load(const ControlConfig& control) {
  return 0.9 * control.rate_hz / control.min_rate_hz;
}

}  // namespace fleetbrain
