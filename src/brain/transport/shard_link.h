#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <memory>
#include <string>

#include "brain/brain_environment.h"
#include "brain/transport/shard_settings.h"
#include "config/cluster_config.h"
#include "proto/load.pb.h"
#include "proto/robot_packet.pb.h"

namespace fleetbrain {

// The BrainCore's side of its PacketShards: the messages that they send, and their settings.
class ShardLink {
 public:
  explicit ShardLink(BrainEnvironment& environment) : environment_(environment) {}

  void send_message(BrainTime now, RobotKey key, const Endpoint& destination,
                    const proto::DownlinkMessage& message, Duration lifetime);
  // Sends `message` and `copy_count` copies. Afterwards it is empty or has an earlier chunk.
  void send_chunk(BrainTime now, RobotKey key, const Endpoint& destination,
                  proto::DownlinkMessage& message, Duration lifetime, std::uint32_t copy_count);
  // Sends the message right after the next one to that robot, or after kMaxSyncDeferral.
  void defer_message(BrainTime now, RobotKey key, const Endpoint& destination,
                     const proto::DownlinkMessage& message);
  void handle_timeout(BrainTime now);
  [[nodiscard]] BrainTime get_next_deadline() const {
    return deferral_deadlines_.empty() ? BrainTime::max() : deferral_deadlines_.front().first;
  }

  // The pointer changes with the settings, so other threads can keep a copy of it.
  [[nodiscard]] const std::shared_ptr<const ShardSettings>& get_settings() const {
    return settings_;
  }
  void update_config(const ClusterConfig& config);
  void set_at_packet_limit(bool is_at_packet_limit);
  // Replaces the site's list of revoked keys.
  void set_revocations(SiteId site_id, const proto::LoadReportReply& reply);
  void add_revocation(RobotKey key, std::uint32_t min_key_generation);

 private:
  struct DeferredMessage {
    BrainTime deadline;
    Endpoint destination;
    std::string bytes;
  };

  void send_deferred_message(BrainTime now, RobotKey key);
  void edit_settings(const auto& edit);

  BrainEnvironment& environment_;
  std::shared_ptr<const ShardSettings> settings_ = std::make_shared<ShardSettings>();
  std::string bytes_;  // Of the newest message.
  boost::unordered_flat_map<RobotKey, DeferredMessage> deferred_messages_;
  // Oldest first. An entry may belong to a message that has been sent.
  std::deque<std::pair<BrainTime, RobotKey>> deferral_deadlines_;
};

}  // namespace fleetbrain
