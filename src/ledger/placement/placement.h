#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "config/brain_directory.h"
#include "ledger/placement/pool_view.h"
#include "proto/load.pb.h"
#include "proto/site_status.pb.h"

namespace fleetbrain {

// The brains of a robot's grants.
struct RobotBrains {
  std::optional<BrainId> owner;
  std::optional<BrainId> standby;
  friend bool operator==(const RobotBrains&, const RobotBrains&) = default;
};

// What a robot reports about its brains.
struct FailureReport {
  bool owner_unusable = false;
  bool standby_unusable = false;
  bool is_unanswered = false;       // The robot gets no reply, and its own link may be the cause.
  bool is_refused = false;          // The owner answers with go_local.
  bool has_joint_mismatch = false;  // That refusal's reason.
  bool is_served = false;           // The robot runs the owner's chunks.
  // The path to the owner, or to the one that the robot has just left, passes probes but no chunks.
  bool has_path_fault = false;
  bool has_attempt = false;
  std::optional<BrainId> forwarding_brain;  // The brain through which the report came.

  [[nodiscard]] bool is_empty() const {
    return !owner_unusable && !standby_unusable && !is_unanswered && !is_refused;
  }
};

struct PlacementDecision {
  // Brains that need a new grant. A new owner comes with a new standby, if one exists, because the
  // standby's epoch must be the higher.
  std::optional<BrainId> new_owner;
  std::optional<BrainId> new_standby;
  bool move_to_standby = false;
  bool changes_version = false;  // That move is to another model version.
};

// The model version whose brains a robot should have, as far as they exist.
struct VersionGoal {
  std::string version;       // Empty for any.
  bool allows_move = false;  // Otherwise it keeps a working owner, whatever that one's version is.
  std::string standby_version{};  // Empty for the same.
};

struct BrainLoad {
  proto::LoadReport report;
  bool is_lost = false;
  bool has_path_fault = false;  // It is in another zone, and robots have just failed to use it.
};

// Chooses brains for one site's robots. It holds only the soft state of one leadership term.
// Performs no I/O and reads no clock; not thread-safe.
class Placement {
 public:
  Placement(BrainTime now, const std::shared_ptr<const ClusterConfig>& config, SiteId site_id,
            std::uint64_t random_seed);
  ~Placement();

  void update_config(BrainTime now, const std::shared_ptr<const ClusterConfig>& config);
  // Returns a reply with placed_robot_count, placed_demand_hz, needs_brain and requests_evacuation.
  proto::LoadReportReply handle_load_report(BrainTime now, const proto::LoadReport& report);
  // Returns a reply with needs_brain.
  proto::LoadReportReply handle_capacity_offer(BrainTime now, std::string_view zone_name);
  // Updates the desired brain counts. Call it about once a second.
  void sample_demand(BrainTime now, std::uint64_t queued_task_count);
  // Mirrors the lease table. Call it for every robot at the start of a term, and after each change.
  void set_robot_brains(BrainTime now, RobotId robot_id, const RobotBrains& brains);
  // Call it on each boot, after clearing the robot's brains, and on each sync with no lease change
  // in progress. The advised brains count as the robot's from this call on.
  PlacementDecision decide_placement(BrainTime now, RobotId robot_id,
                                     const FailureReport& failure_report);
  // Applies from the next decide_placement on.
  void set_version_goal(RobotId robot_id, VersionGoal goal);
  // nullptr if the robot has no owner. Valid until the next call of another method.
  BrainView* find_owner(BrainTime now, RobotId robot_id);
  // A healthy brain outside the home zone, which differs between robots; nullptr if there is none.
  [[nodiscard]] const BrainConfig* find_remote_brain(RobotId robot_id) const;
  [[nodiscard]] const BrainDirectory& get_directory() const;
  [[nodiscard]] std::vector<proto::ZoneStatus> get_zone_statuses() const;
  // The newest report of each brain. It is empty for a brain of the subset that is lost without
  // one.
  [[nodiscard]] std::vector<BrainLoad> get_brain_loads(BrainTime now) const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace fleetbrain
