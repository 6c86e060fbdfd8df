#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <map>

#include "config/key_revocations.h"
#include "fleetbrain/identifiers.h"
#include "ledger/state/site_host.h"
#include "proto/site_state.pb.h"

namespace fleetbrain {

inline bool may_get_task(const proto::RobotRecord& robot) {
  return !robot.is_paused() && !robot.has_takeover();
}

// The standby grant of `robot` that has `epoch` and is newer than the owner's, or nullptr.
const proto::Lease* find_standby_lease(const proto::RobotRecord& robot, std::uint64_t epoch);

bool is_valid_key(const proto::RobotRecord& robot, std::uint32_t key_generation);

bool has_complete_report(const proto::RobotRecord& robot, std::uint32_t generation);

std::uint64_t get_next_permit_number(const proto::RobotRecord& robot);

// True if another history has issued `boot_count`, and this one's next boot count and epochs for
// the robot would be lower than that history's.
bool is_later_boot_count(const proto::RobotRecord& robot, BootCount boot_count,
                         std::uint32_t generation);
// The same, unless `boot_count` is over a year ahead of `time_ms`.
bool is_from_later_history(const proto::RobotRecord& robot, BootCount boot_count,
                           std::uint32_t generation, std::int64_t time_ms);

// The boots, leases and key generations of a site's robots.
class RobotRegistry {
 public:
  explicit RobotRegistry(StateStore& store);

  // An unknown robot has the default record.
  [[nodiscard]] const proto::RobotRecord& get_robot(RobotId robot_id) const;
  [[nodiscard]] const std::map<RobotId, proto::RobotRecord>& get_robots() const { return robots_; }
  // The lowest valid key generation of each robot that has a revoked key.
  [[nodiscard]] const std::map<RobotId, std::uint32_t>& get_revocations() const {
    return revocations_;
  }
  [[nodiscard]] std::vector<KeyRevocation> list_key_revocations() const;
  // Increases whenever the result of list_key_revocations changes; 0 while that is empty.
  [[nodiscard]] std::uint64_t get_revocation_change_count() const {
    return revocation_change_count_;
  }

  // Incomplete reports count too.
  [[nodiscard]] bool has_every_report(std::uint32_t generation) const;
  // Returns the robots that no earlier call has returned.
  std::vector<RobotId> take_new_robot_ids() { return std::exchange(new_robot_ids_, {}); }

  // The remaining methods may be called only while a command is applied.
  // Returns false if the compare-and-swap fails.
  bool boot_robot(const proto::BootOperation& operation, std::uint32_t generation,
                  std::int64_t time_ms);
  // If is_from_later_history, moves the robot's next boot count and epochs above that history's.
  void skip_used_boot(RobotId robot_id, BootCount boot_count, std::uint32_t generation,
                      std::int64_t time_ms);
  void change_lease(RobotId robot_id, const proto::LeaseChange& change, std::uint32_t generation,
                    std::int64_t time_ms);
  // Disabling revokes the robot's key. Returns true if it did.
  bool set_robot_access(const proto::RobotAccessRequest& request);
  // Does nothing if the robot has a record.
  void add_robot(RobotId robot_id);
  // Call it before `site` continues in `next_generation`.
  void require_reports(const proto::SiteRecord& site, std::uint32_t next_generation);
  void allow_erased_ledger_id(RobotId robot_id);
  // Stores the report, the sdk_version and the labels of `operation`, where present.
  void record_report(const proto::RobotOperation& operation);
  void record_presence(const proto::PresenceOperation& operation);
  void record_release(const proto::ReleaseOperation& operation);
  void set_robot_pause(const proto::RobotPauseRequest& request);
  // Withdraws the robot's leases, and gives the takeover a higher epoch than theirs.
  void start_takeover(const proto::TakeoverRequest& request, std::uint32_t generation,
                      std::int64_t time_ms);
  void end_takeover(RobotId robot_id);
  void record_ended_session(RobotId robot_id, const std::string& session);
  void count_permit(RobotId robot_id, std::uint64_t acknowledged_pick_count);
  // `time_ms` is 0 before version 4.
  void count_failed_grasp(RobotId robot_id, std::int64_t time_ms);
  // Another robot has picked a task that this one had failed to grasp.
  void attribute_failed_grasp(RobotId robot_id);
  void clear_failed_grasps(RobotId robot_id);

 private:
  proto::RobotRecord& modify_robot(RobotId robot_id);
  void write_robot(RobotId robot_id);

  StateStore& store_;
  std::map<RobotId, proto::RobotRecord> robots_;
  // Every sync looks its robot up several times, and a search of `robots_` misses the cache often.
  boost::unordered_flat_map<std::uint32_t, const proto::RobotRecord*> index_;
  std::map<RobotId, std::uint32_t> revocations_;
  std::uint64_t revocation_change_count_ = 0;
  std::vector<RobotId> new_robot_ids_;
};

}  // namespace fleetbrain
