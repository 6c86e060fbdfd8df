#include "brain/transport/channel_table.h"

#include "protocol/sync_delays.h"
#include "support/common/prefetch.h"

namespace fleetbrain {
namespace {

constexpr Duration kEntryLifetime = 60s;
// A robot sends its copies at once, and its next request at least a tick later.
constexpr Duration kMaxCopyDelay = 1ms;

}  // namespace

bool ChannelTable::is_obsolete(const RobotIdentity& identity, const RobotChannel* robot) const {
  if ((site_ids_ && !site_ids_->contains(identity.site_id)) ||
      (robot != nullptr && identity.key_generation < robot->identity.key_generation)) {
    return true;
  }
  const auto entry = min_key_generations_.find(make_robot_key(identity.site_id, identity.robot_id));
  return entry != min_key_generations_.end() && get_ledger_key_generation(identity) < entry->second;
}

Channel ChannelTable::create_channel(const RobotIdentity& identity) {
  return {ChannelRole::kBrain, identity,
          derive_robot_key(cluster_secrets_.select_secret(identity), identity), random_, sink_};
}

RobotChannel* ChannelTable::store_channel(const RobotIdentity& identity, RobotChannel* robot,
                                          Channel channel) {
  if (robot != nullptr) {
    robot->identity = identity;
    robot->channel = std::move(channel);
    return robot;
  }
  const RobotKey key = make_robot_key(identity.site_id, identity.robot_id);
  auto entry = std::make_unique<RobotChannel>(RobotChannel{identity, std::move(channel)});
  return channels_.emplace(key, std::move(entry)).first->second.get();
}

RobotChannel* ChannelTable::accept_sender(BrainTime now, const RobotIdentity& identity) {
  RobotChannel* robot = find_channel(make_robot_key(identity.site_id, identity.robot_id));
  if (is_obsolete(identity, robot)) {
    ++rejected_packet_count_;
    return nullptr;
  }
  if (robot == nullptr || robot->identity != identity) {
    robot = store_channel(identity, robot, create_channel(identity));
  }
  robot->last_packet_time = now;
  return robot;
}

RobotChannel* ChannelTable::receive_packet(BrainTime now, const Endpoint& source,
                                           std::string_view packet, proto::UplinkMessage& message,
                                           FragmentFilter* filter, Duration packet_age) {
  const std::optional<RobotIdentity> identity = parse_packet_identity(packet);
  const RobotKey key = identity ? make_robot_key(identity->site_id, identity->robot_id) : 0;
  RobotChannel* robot = find_channel(key);
  if (!identity || is_obsolete(*identity, robot)) {
    ++rejected_packet_count_;
    if (const auto version = find_unsupported_version(packet)) {
      version_mismatches_ = {version_mismatches_.packet_count + 1, *version, source};
    }
    return nullptr;
  }
  std::optional<Channel> new_channel;
  if (robot == nullptr || robot->identity != *identity) {
    new_channel = create_channel(*identity);
  }
  Channel& channel = new_channel ? *new_channel : robot->channel;
  const auto status =
      channel.receive_packet(now.time_since_epoch(), source, packet, message, filter, packet_age);
  if (status == Channel::ReceiveStatus::kRejected) {
    ++rejected_packet_count_;
    return nullptr;
  }
  if (new_channel) {
    robot = store_channel(*identity, robot, *std::move(new_channel));
  }
  robot->last_packet_time = now;
  robot->copied_packet_bytes = status == Channel::ReceiveStatus::kComplete &&
                                       message.chunk_request().extra_reply_count() > 0 &&
                                       robot->channel.get_reassembly_time() == 0ns
                                   ? packet.size()
                                   : 0;
  track_transfer(key, *robot);
  if (status != Channel::ReceiveStatus::kComplete) {
    return nullptr;
  }
  if (message.has_chunk_request()) {
    message.mutable_chunk_request()->set_reassembly_time_ns(
        robot->channel.get_reassembly_time().count());
  }
  return robot;
}

bool ChannelTable::is_probable_copy(BrainTime now, std::string_view packet) {
  const std::optional<RobotIdentity> identity = parse_packet_identity(packet);
  const RobotChannel* robot =
      identity ? find_channel(make_robot_key(identity->site_id, identity->robot_id)) : nullptr;
  return robot != nullptr && robot->copied_packet_bytes == packet.size() &&
         now - robot->last_packet_time < kMaxCopyDelay;
}

void ChannelTable::prefetch_channel(RobotKey key) const {
  if (const auto entry = channels_.find(key); entry != channels_.end()) {
    prefetch_object(*entry->second);
    entry->second->channel.prefetch_state();
  }
}

void ChannelTable::send_message(BrainTime now, RobotKey key, const Endpoint& destination,
                                const proto::DownlinkMessage& message, Duration lifetime) {
  if (RobotChannel* robot = find_channel(key)) {
    robot->channel.send_message(now.time_since_epoch(), destination, message, lifetime);
    track_transfer(key, *robot);
    send_deferred_message(now, key);
  }
}

void ChannelTable::defer_message(BrainTime now, RobotKey key, const Endpoint& destination,
                                 proto::DownlinkMessage message) {
  send_deferred_message(now, key);
  deferred_messages_[key] = {now + kMaxSyncDeferral, destination, std::move(message)};
  deferral_deadlines_.emplace_back(now + kMaxSyncDeferral, key);
}

void ChannelTable::send_deferred_message(BrainTime now, RobotKey key) {
  const auto entry = deferred_messages_.find(key);
  if (entry == deferred_messages_.end()) {
    return;
  }
  if (RobotChannel* robot = find_channel(key)) {
    robot->channel.send_message(now.time_since_epoch(), entry->second.destination,
                                entry->second.message);
    track_transfer(key, *robot);
  }
  deferred_messages_.erase(entry);
}

void ChannelTable::track_transfer(RobotKey key, const RobotChannel& robot) {
  if (robot.channel.get_next_deadline() != Duration::max()) {
    transferring_robots_.insert(key);
  }
}

RobotChannel* ChannelTable::find_channel(RobotKey key) {
  const auto entry = channels_.find(key);
  return entry != channels_.end() ? entry->second.get() : nullptr;
}

void ChannelTable::add_revocation(RobotKey key, std::uint32_t min_key_generation) {
  std::uint32_t& generation = min_key_generations_[key];
  generation = std::max(generation, min_key_generation);
}

void ChannelTable::set_revocations(SiteId site_id, const proto::LoadReportReply& reply) {
  min_key_generations_.erase(
      min_key_generations_.lower_bound(make_robot_key(site_id, RobotId{0})),
      min_key_generations_.upper_bound(make_robot_key(site_id, RobotId{UINT32_MAX})));
  for (const proto::Revocation& revocation : reply.revocations()) {
    min_key_generations_[make_robot_key(site_id, RobotId{revocation.robot_id()})] =
        revocation.min_key_generation();
  }
}

void ChannelTable::erase_idle_channels(BrainTime now,
                                       const std::function<bool(RobotKey)>& try_release) {
  erase_if(channels_, [&](const auto& entry) {
    return now - entry.second->last_packet_time > kEntryLifetime &&
           !transferring_robots_.contains(entry.first) && try_release(entry.first);
  });
}

void ChannelTable::handle_timeout(BrainTime now) {
  for (; !deferral_deadlines_.empty(); deferral_deadlines_.pop_front()) {
    const auto [deadline, key] = deferral_deadlines_.front();
    const auto entry = deferred_messages_.find(key);
    if (entry != deferred_messages_.end() && entry->second.deadline == deadline) {
      if (now < deadline) {
        break;
      }
      send_deferred_message(now, key);
    }
  }
  std::erase_if(transferring_robots_, [&](RobotKey key) {
    Channel& channel = channels_.at(key)->channel;
    if (channel.get_next_deadline() <= now.time_since_epoch()) {
      channel.handle_timeout(now.time_since_epoch());
    }
    return channel.get_next_deadline() == Duration::max();
  });
}

BrainTime ChannelTable::get_next_deadline() const {
  Duration deadline = deferral_deadlines_.empty()
                          ? Duration::max()
                          : deferral_deadlines_.front().first.time_since_epoch();
  for (const RobotKey key : transferring_robots_) {
    deadline = std::min(deadline, channels_.at(key)->channel.get_next_deadline());
  }
  return BrainTime{deadline};
}

}  // namespace fleetbrain
