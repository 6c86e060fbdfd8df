#include "brain/transport/robot_table.h"

#include "protocol/sync_delays.h"
#include "support/common/prefetch.h"

namespace fleetbrain {
namespace {

constexpr Duration kEntryLifetime = 60s;

}  // namespace

bool RobotTable::is_obsolete(const RobotIdentity& identity, const RobotEntry* robot) const {
  if ((site_ids_ && !site_ids_->contains(identity.site_id)) ||
      (robot != nullptr && identity.key_generation < robot->identity.key_generation)) {
    return true;
  }
  const auto entry = min_key_generations_.find(make_robot_key(identity.site_id, identity.robot_id));
  return entry != min_key_generations_.end() && get_ledger_key_generation(identity) < entry->second;
}

Channel RobotTable::create_channel(const RobotIdentity& identity) {
  return {ChannelRole::kBrain, identity,
          derive_robot_key(cluster_secrets_.select_secret(identity), identity), random_, sink_};
}

RobotEntry* RobotTable::store_channel(const RobotIdentity& identity, RobotEntry* robot,
                                      Channel channel) {
  if (robot != nullptr) {
    robot->identity = identity;
    robot->channel = std::move(channel);
    return robot;
  }
  const RobotKey key = make_robot_key(identity.site_id, identity.robot_id);
  auto entry = std::make_unique<RobotEntry>(RobotEntry{identity, std::move(channel)});
  robot = robots_.emplace(key, std::move(entry)).first->second.get();
  robot->service = {.key = key, .site_id = identity.site_id};
  return robot;
}

RobotEntry* RobotTable::accept_sender(BrainTime now, const RobotIdentity& identity) {
  RobotEntry* robot = find_robot(make_robot_key(identity.site_id, identity.robot_id));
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

RobotEntry* RobotTable::receive_packet(BrainTime now, const Endpoint& source,
                                       std::string_view packet, proto::UplinkMessage& message,
                                       FragmentFilter* filter, Duration packet_age) {
  const std::optional<RobotIdentity> identity = parse_packet_identity(packet);
  const RobotKey key = identity ? make_robot_key(identity->site_id, identity->robot_id) : 0;
  RobotEntry* robot = find_robot(key);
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

void RobotTable::prefetch_sender(std::string_view packet) const {
  const RobotIdentity identity = parse_packet_identity(packet).value_or(RobotIdentity{});
  const auto entry = robots_.find(make_robot_key(identity.site_id, identity.robot_id));
  if (entry == robots_.end()) {
    return;
  }
  const RobotEntry& robot = *entry->second;
  prefetch_object(robot);
  robot.channel.prefetch_state();
  robot.plan.prefetch_buffers();
}

void RobotTable::send_message(BrainTime now, RobotKey key, const Endpoint& destination,
                              const proto::DownlinkMessage& message, Duration lifetime) {
  if (RobotEntry* robot = find_robot(key)) {
    robot->channel.send_message(now.time_since_epoch(), destination, message, lifetime);
    track_transfer(key, *robot);
    send_deferred_message(now, key);
  }
}

void RobotTable::defer_message(BrainTime now, RobotKey key, const Endpoint& destination,
                               proto::DownlinkMessage message) {
  send_deferred_message(now, key);
  deferred_messages_[key] = {now + kMaxSyncDeferral, destination, std::move(message)};
  deferral_deadlines_.emplace_back(now + kMaxSyncDeferral, key);
}

void RobotTable::send_deferred_message(BrainTime now, RobotKey key) {
  const auto entry = deferred_messages_.find(key);
  if (entry == deferred_messages_.end()) {
    return;
  }
  if (RobotEntry* robot = find_robot(key)) {
    robot->channel.send_message(now.time_since_epoch(), entry->second.destination,
                                entry->second.message);
    track_transfer(key, *robot);
  }
  deferred_messages_.erase(entry);
}

void RobotTable::track_transfer(RobotKey key, const RobotEntry& robot) {
  if (robot.channel.get_next_deadline() != Duration::max()) {
    transferring_robots_.insert(key);
  }
}

RobotEntry* RobotTable::find_robot(RobotKey key) {
  const auto entry = robots_.find(key);
  return entry != robots_.end() ? entry->second.get() : nullptr;
}

void RobotTable::add_revocation(RobotKey key, std::uint32_t min_key_generation) {
  std::uint32_t& generation = min_key_generations_[key];
  generation = std::max(generation, min_key_generation);
}

void RobotTable::set_revocations(SiteId site_id, const proto::LoadReportReply& reply) {
  min_key_generations_.erase(
      min_key_generations_.lower_bound(make_robot_key(site_id, RobotId{0})),
      min_key_generations_.upper_bound(make_robot_key(site_id, RobotId{UINT32_MAX})));
  for (const proto::Revocation& revocation : reply.revocations()) {
    min_key_generations_[make_robot_key(site_id, RobotId{revocation.robot_id()})] =
        revocation.min_key_generation();
  }
}

void RobotTable::erase_idle_robots(BrainTime now) {
  erase_if(robots_, [&](const auto& entry) {
    const RobotEntry& robot = *entry.second;
    return robot.service.state == ServiceState::kAbsent &&
           now - robot.last_packet_time > kEntryLifetime &&
           !transferring_robots_.contains(entry.first);
  });
}

void RobotTable::handle_timeout(BrainTime now) {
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
    Channel& channel = robots_.at(key)->channel;
    if (channel.get_next_deadline() <= now.time_since_epoch()) {
      channel.handle_timeout(now.time_since_epoch());
    }
    return channel.get_next_deadline() == Duration::max();
  });
}

BrainTime RobotTable::get_next_deadline() const {
  Duration deadline = deferral_deadlines_.empty()
                          ? Duration::max()
                          : deferral_deadlines_.front().first.time_since_epoch();
  for (const RobotKey key : transferring_robots_) {
    deadline = std::min(deadline, robots_.at(key)->channel.get_next_deadline());
  }
  return BrainTime{deadline};
}

}  // namespace fleetbrain
