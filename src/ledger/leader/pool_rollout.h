#pragma once

#include <optional>
#include <set>
#include <string>
#include <unordered_map>
#include <vector>

#include "ledger/leader/switch_planner.h"
#include "protocol/rollout_order.h"

namespace fleetbrain {

// Runs one pool's rollout at one site: it chooses the brains and the robots of each stage, and
// decides when the rollout advances or stops. Holds only the soft state of one leadership term.
class PoolRollout {
 public:
  PoolRollout(BrainTime now, SiteId site_id) : site_id_(site_id), start_time_(now) {}

  // For each boot and sync.
  void record_robot(BrainTime now, RobotId robot_id) { sync_times_[robot_id] = now; }
  // For each sync of a robot that runs the chunks of an owner with `version`, or whose input that
  // owner refuses. `attempt` is 0 without a task.
  void record_service(BrainTime now, RobotId robot_id, const std::string& version,
                      std::uint64_t attempt);
  void record_refusal(RobotId robot_id, const std::string& version, std::uint64_t attempt);
  // Call it a few times a second. Returns the rollout to commit, if that should change.
  std::optional<proto::Rollout> update_plan(BrainTime now, const proto::PoolModel& model,
                                            const std::vector<RolloutBrain>& brains,
                                            const ControlConfig& control);

  // Empty until the plan knows the robots.
  [[nodiscard]] std::string get_robot_version(RobotId robot_id) const;
  // The new version of a stopped rollout, once no brain serves it; otherwise empty.
  [[nodiscard]] std::string get_removed_version() const {
    return is_rollout_stopped(rollout_) && !has_new_brain_ ? rollout_.new_version() : "";
  }
  // Empty unless a brain serves it.
  [[nodiscard]] std::string get_old_version() const {
    return has_old_brain_ ? rollout_.old_version() : "";
  }
  // A version on trial is a failure domain, so no standby should have it. Empty for the owner's.
  [[nodiscard]] std::string get_standby_version() const {
    return is_canary_ ? rollout_.old_version() : "";
  }
  // Whether a robot should leave `version` even during an attempt.
  [[nodiscard]] bool is_aborted(const std::string& version, bool is_refused) const;
  // `rollout` is the committed one, which the plan can lag behind.
  void fill_directive(const proto::Rollout& rollout, const proto::LoadReport& report,
                      proto::ModelDirective& directive) const;
  void describe_progress(const proto::Rollout& rollout, proto::ModelStatus& status) const;

 private:
  void set_wait(proto::ModelStatus::Wait wait, std::string description);
  // Returns the number of brains that suspect the new version.
  std::size_t collect_suspicions(BrainTime now, const std::vector<RolloutBrain>& brains,
                                 Duration horizon);
  [[nodiscard]] std::uint64_t hash_robot(RobotId robot_id) const;
  [[nodiscard]] bool is_planned(const proto::Rollout& rollout) const;
  // The fraction of the robots that should have the new version now.
  [[nodiscard]] double get_stage_fraction() const;
  [[nodiscard]] std::size_t count_stage_brains(std::size_t brain_count) const;
  void choose_canaries(const std::vector<RolloutBrain>& brains, const ControlConfig& control);
  // Returns the reason to stop the rollout; empty if there is none.
  std::string judge_version(const proto::PoolModel& model, const std::vector<RolloutBrain>& brains);
  // Returns true if the next stage is due.
  bool check_stage(BrainTime now, const proto::PoolModel& model,
                   const std::vector<RolloutBrain>& brains);

  SiteId site_id_;
  BrainTime start_time_;
  std::unordered_map<RobotId, BrainTime> sync_times_;  // Of the online robots.
  proto::Rollout rollout_;                             // That of the plan.
  SwitchPlanner switches_;
  std::set<RobotId> listed_robots_;  // The rollout's that are online at this site.
  // Robots whose hash is at most this one are canaries, as are the listed ones.
  std::optional<std::uint64_t> max_canary_hash_;
  std::string suspicion_;  // As in ModelReport, of any brain. It suspends the rollout.
  // By then, the suspects' chunks from before the suspicion have expired.
  BrainTime service_start_time_ = BrainTime::max();
  std::set<RobotId> served_robots_;                              // By the old version, since then.
  std::unordered_map<RobotId, std::uint64_t> refused_attempts_;  // By the new version.
  std::uint64_t regression_count_ = 0;  // Of those attempts, the ones that the old version served.
  // The first stage awaits attempts, and the new version has not picked an item.
  bool is_unproven_ = false;
  bool has_new_brain_ = false;
  bool has_old_brain_ = false;
  bool is_canary_ = false;                     // As in ModelDirective.
  std::optional<BrainTime> stage_start_time_;  // Since when the stage has had its brains.
  std::optional<double> slowdown_;
  proto::ModelStatus::Wait wait_ = proto::ModelStatus::WAIT_BRAINS;
  std::string wait_description_;
};

}  // namespace fleetbrain
