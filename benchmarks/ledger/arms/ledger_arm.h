#pragma once

#include <vector>

#include "config/cluster_config.h"
#include "proto/robot_packet.pb.h"
#include "protocol/channel.h"
#include "support/common/random.h"

namespace fleetbrain {

// One line of the program's output.
struct ArmRecord {
  const char* kind;  // "boot", "sync", "permit" or "pick".
  RobotTime start_time;
  RobotTime end_time;
  std::string task_id;
};

// What the arms of one process share.
struct ArmGroup {
  const ClusterConfig& config;
  SecretKey cluster_secret;
  Duration pick_duration;
  DatagramSink& sink;
  SecureRandom secure_random{generate_secret_key()};
  Random random{secure_random.draw_integer()};
  std::vector<ArmRecord> records;
};

// Makes the ledger calls of a robot under cloud control, at a robot's rates, and requests no chunk.
// One machine can therefore load a ledger with far more arms than it could move.
class LedgerArm {
 public:
  LedgerArm(RobotTime now, ArmGroup& group, RobotId robot_id);

  void handle_packet(RobotTime now, const Endpoint& source, std::string_view packet);
  // Does nothing before get_next_deadline().
  void handle_timeout(RobotTime now);
  [[nodiscard]] RobotTime get_next_deadline() const { return std::min(call_time_, step_time_); }

 private:
  void advance_pick(RobotTime now);
  void handle_boot_reply(RobotTime now, const proto::BootReply& reply);
  void handle_sync_reply(RobotTime now, const proto::SyncReply& reply);
  void update_attempt(RobotTime now, const proto::SyncReply& reply);
  void report_outcome(RobotTime now, proto::Outcome::Kind kind);
  template <typename Reply>
  void accept_grants(const Reply& reply);

  ArmGroup& group_;
  RobotId robot_id_;
  Channel channel_;
  proto::UplinkMessage message_;  // The next call.
  std::size_t brain_index_;
  std::uint64_t replied_sync_id_ = 0;
  bool has_permit_ = false;
  bool is_unanswered_ = false;
  RobotTime call_time_;
  RobotTime step_time_ = RobotTime::max();  // Of the permit request or the end of the pick.
  RobotTime wait_start_time_;               // Of the boot, the permit request or the outcome.
  RobotTime sync_start_time_;
};

}  // namespace fleetbrain
