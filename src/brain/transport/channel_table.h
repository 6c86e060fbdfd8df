#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>

#include "brain/brain_status.h"
#include "brain/request_context.h"
#include "proto/load.pb.h"
#include "proto/robot_packet.pb.h"
#include "protocol/channel.h"
#include "protocol/cluster_secrets.h"

namespace fleetbrain {

// The transport state of one robot. It does not depend on the robot's RobotEntry.
struct RobotChannel {
  RobotIdentity identity;
  Channel channel;
  BrainTime last_packet_time;
  // The size of the newest packet, if it was a request that the robot sends copies of; otherwise 0.
  std::size_t copied_packet_bytes = 0;

  [[nodiscard]] RobotKey get_key() const {
    return make_robot_key(identity.site_id, identity.robot_id);
  }
};

// The robots that have sent an authentic packet recently, and the sealed traffic with them.
class ChannelTable {
 public:
  ChannelTable(const ClusterSecrets& cluster_secrets, const SecretKey& random_seed,
               DatagramSink& sink)
      : cluster_secrets_(cluster_secrets), random_(random_seed), sink_(sink) {}

  // Returns the sender if the packet completes `message`, and nullptr otherwise. A packet that is
  // not authentic allocates no entry and gets no reply.
  RobotChannel* receive_packet(BrainTime now, const Endpoint& source, std::string_view packet,
                               proto::UplinkMessage& message, FragmentFilter* filter = nullptr,
                               Duration packet_age = {});
  // Whether the packet is probably a copy of its sender's newest request, without opening it.
  [[nodiscard]] bool is_probable_copy(BrainTime now, std::string_view packet);
  // For a message that another table has authenticated. Returns nullptr if its key is obsolete.
  RobotChannel* accept_sender(BrainTime now, const RobotIdentity& identity);
  void prefetch_channel(RobotKey key) const;
  // Does nothing if the robot's entry is gone.
  void send_message(BrainTime now, RobotKey key, const Endpoint& destination,
                    const proto::DownlinkMessage& message, Duration lifetime);
  // Sends the message right after the next one to that robot, or after kMaxSyncDeferral.
  void defer_message(BrainTime now, RobotKey key, const Endpoint& destination,
                     proto::DownlinkMessage message);

  // Replaces the site's list of revoked keys.
  void set_revocations(SiteId site_id, const proto::LoadReportReply& reply);
  void add_revocation(RobotKey key, std::uint32_t min_key_generation);
  void copy_revocations(const ChannelTable& other) {
    min_key_generations_ = other.min_key_generations_;
  }
  // From now on, the packets of any other site's robots are rejected.
  void set_site_ids(std::set<SiteId> site_ids) { site_ids_ = std::move(site_ids); }
  // Erases each channel that has had no packet for a long time, if `try_release` returns true.
  void erase_idle_channels(BrainTime now, const std::function<bool(RobotKey)>& try_release);

  // Drives the transfer of fragmented and deferred messages.
  void handle_timeout(BrainTime now);
  [[nodiscard]] BrainTime get_next_deadline() const;
  [[nodiscard]] bool has_transfer() const { return !transferring_robots_.empty(); }
  [[nodiscard]] std::uint64_t get_rejected_packet_count() const { return rejected_packet_count_; }
  [[nodiscard]] const VersionMismatches& get_version_mismatches() const {
    return version_mismatches_;
  }

 private:
  struct DeferredMessage {
    BrainTime deadline;
    Endpoint destination;
    proto::DownlinkMessage message;
  };

  // Returns nullptr if there is no entry.
  RobotChannel* find_channel(RobotKey key);
  // In these, `robot` is the entry for `identity`, or nullptr.
  [[nodiscard]] bool is_obsolete(const RobotIdentity& identity, const RobotChannel* robot) const;
  RobotChannel* store_channel(const RobotIdentity& identity, RobotChannel* robot, Channel channel);
  Channel create_channel(const RobotIdentity& identity);
  void send_deferred_message(BrainTime now, RobotKey key);
  void track_transfer(RobotKey key, const RobotChannel& robot);

  ClusterSecrets cluster_secrets_;
  SecureRandom random_;
  DatagramSink& sink_;
  boost::unordered_flat_map<RobotKey, std::unique_ptr<RobotChannel>> channels_;
  std::set<RobotKey> transferring_robots_;  // Their channels have a deadline.
  boost::unordered_flat_map<RobotKey, DeferredMessage> deferred_messages_;
  // Oldest first. An entry may belong to a message that has been sent.
  std::deque<std::pair<BrainTime, RobotKey>> deferral_deadlines_;
  std::map<RobotKey, std::uint32_t> min_key_generations_;
  std::optional<std::set<SiteId>> site_ids_;
  std::uint64_t rejected_packet_count_ = 0;
  VersionMismatches version_mismatches_;
};

}  // namespace fleetbrain
