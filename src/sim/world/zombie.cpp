#include "sim/world/zombie.h"

#include "proto/robot_packet.pb.h"

namespace fleetbrain::sim {
namespace {

// Holds the last committed position from the request's start time to its expiry.
void plan_hold(const proto::ChunkRequest& request, proto::Trajectory& trajectory) {
  const auto& committed = request.committed_motion().positions();
  const int joint_count = request.joint_positions_size();
  const auto& positions = committed.size() >= joint_count ? committed : request.joint_positions();
  trajectory.set_joint_count(joint_count);
  trajectory.set_step_ns(request.horizon_ns() - request.delay_ns());
  for (int waypoint = 0; waypoint < 2; ++waypoint) {
    trajectory.mutable_positions()->Add(positions.end() - joint_count, positions.end());
  }
}

}  // namespace

Zombie::Zombie(const SecretKey& cluster_secret, const RobotIdentity& identity, BrainId brain_id,
               Duration start_time)
    : brain_id_(brain_id),
      start_time_(start_time),
      random_(derive_key(derive_robot_key(cluster_secret, identity), "zombie",
                         std::to_string(start_time.count()))),
      channel_(ChannelRole::kBrain, identity, derive_robot_key(cluster_secret, identity), random_,
               *this) {}

std::optional<std::string> Zombie::forge_reply(Duration now, std::string_view uplink_packet) {
  proto::UplinkMessage uplink;
  const auto status = channel_.receive_packet(now, Endpoint{}, uplink_packet, uplink);
  if (status != Channel::ReceiveStatus::kComplete || !uplink.has_chunk_request()) {
    return std::nullopt;
  }
  const proto::ChunkRequest& request = uplink.chunk_request();
  const Epoch epoch{request.grant().epoch()};
  if (old_epoch_ == Epoch{} && BrainId{request.grant().brain_id()} == brain_id_) {
    old_epoch_ = epoch;
  }
  if (now < start_time_ || old_epoch_ == Epoch{} || epoch <= old_epoch_) {
    return std::nullopt;
  }
  proto::DownlinkMessage downlink;
  proto::Chunk& chunk = *downlink.mutable_chunk();
  chunk.set_sequence(request.sequence());
  chunk.set_epoch(old_epoch_.value);
  chunk.set_brain_id(brain_id_.value);
  chunk.set_start_delay_ns(request.max_delay_ns());
  chunk.set_parent_gap(request.chunk_gap());
  plan_hold(request, *chunk.mutable_trajectory());
  channel_.send_message(now, Endpoint{}, downlink);
  return std::move(sealed_packet_);
}

void Zombie::send_datagram(const Endpoint& /*destination*/, std::string_view packet) {
  sealed_packet_ = packet;
}

}  // namespace fleetbrain::sim
