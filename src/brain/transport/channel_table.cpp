#include "brain/transport/channel_table.h"

#include <optional>

#include "support/common/prefetch.h"

namespace fleetbrain {
namespace {

constexpr Duration kChannelLifetime = 60s;
// A robot sends its copies at once, and its next request at least a tick later.
constexpr Duration kMaxCopyDelay = 1ms;

}  // namespace

ChannelTable::Reception ChannelTable::receive_packet(const ReceivedDatagram& datagram,
                                                     const RobotIdentity& identity,
                                                     proto::UplinkMessage& message,
                                                     FragmentFilter* filter) {
  const RobotKey key = make_robot_key(identity.site_id, identity.robot_id);
  RobotChannel* robot = find_channel(key);
  if (robot != nullptr && identity.key_generation < robot->identity.key_generation) {
    return {};
  }
  std::unique_ptr<RobotChannel> new_robot;
  if (robot == nullptr || robot->identity != identity) {
    const SecretKey robot_key =
        derive_robot_key(cluster_secrets_.select_secret(identity), identity);
    new_robot = std::make_unique<RobotChannel>(
        RobotChannel{identity, {ChannelRole::kBrain, identity, robot_key, random_, sink_}});
    robot = new_robot.get();
  }
  const auto status = robot->channel.receive_packet(
      datagram.arrival_time.time_since_epoch(), datagram.source, datagram.packet, message, filter);
  if (status == Channel::ReceiveStatus::kRejected) {
    return {};
  }
  if (new_robot) {
    channels_[key] = std::move(new_robot);
  }
  robot->last_packet_time = datagram.arrival_time;
  robot->copied_packet_bytes = 0;
  track_transfer(key, *robot);
  if (status != Channel::ReceiveStatus::kComplete) {
    return {status};
  }
  const bool is_fragmented = robot->channel.was_message_fragmented();
  if (message.has_chunk_request()) {
    proto::ChunkRequest& request = *message.mutable_chunk_request();
    request.set_reassembly_time_ns(robot->channel.get_reassembly_time().count());
    robot->copied_packet_bytes =
        request.extra_reply_count() > 0 && !is_fragmented ? datagram.packet.size() : 0;
  }
  return {status, is_fragmented};
}

bool ChannelTable::is_probable_copy(RobotKey key, const ReceivedDatagram& datagram) const {
  const RobotChannel* robot = find_channel(key);
  return robot != nullptr && robot->copied_packet_bytes == datagram.packet.size() &&
         datagram.arrival_time - robot->last_packet_time < kMaxCopyDelay;
}

ServiceVerdict ChannelTable::get_verdict(RobotKey key) const {
  const RobotChannel* robot = find_channel(key);
  return robot != nullptr ? robot->verdict : ServiceVerdict::kNone;
}

void ChannelTable::prefetch_channel(RobotKey key) const {
  if (const RobotChannel* robot = find_channel(key)) {
    prefetch_object(*robot);
    robot->channel.prefetch_state();
  }
}

void ChannelTable::send_message(BrainTime now, const OutgoingMessage& message) {
  if (RobotChannel* robot = find_channel(message.robot_key)) {
    robot->channel.send_encoded_message(now.time_since_epoch(), message.destination, message.bytes,
                                        message.lifetime);
    track_transfer(message.robot_key, *robot);
    robot->verdict = message.verdict == ServiceVerdict::kNone ? robot->verdict : message.verdict;
  }
}

void ChannelTable::track_transfer(RobotKey key, const RobotChannel& robot) {
  if (robot.channel.get_next_deadline() != Duration::max()) {
    transferring_robots_.insert(key);
  }
}

ChannelTable::RobotChannel* ChannelTable::find_channel(RobotKey key) const {
  const auto entry = channels_.find(key);
  return entry != channels_.end() ? entry->second.get() : nullptr;
}

void ChannelTable::erase_idle_channels(BrainTime now) {
  erase_if(channels_, [&](const auto& entry) {
    return now - entry.second->last_packet_time > kChannelLifetime &&
           !transferring_robots_.contains(entry.first);
  });
}

void ChannelTable::handle_timeout(BrainTime now) {
  std::erase_if(transferring_robots_, [&](RobotKey key) {
    Channel& channel = channels_.at(key)->channel;
    if (channel.get_next_deadline() <= now.time_since_epoch()) {
      channel.handle_timeout(now.time_since_epoch());
    }
    return channel.get_next_deadline() == Duration::max();
  });
}

BrainTime ChannelTable::get_next_deadline() const {
  Duration deadline = Duration::max();
  for (const RobotKey key : transferring_robots_) {
    deadline = std::min(deadline, channels_.at(key)->channel.get_next_deadline());
  }
  return BrainTime{deadline};
}

}  // namespace fleetbrain
