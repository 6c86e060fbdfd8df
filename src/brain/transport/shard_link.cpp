#include "brain/transport/shard_link.h"

#include "protocol/sync_delays.h"

namespace fleetbrain {
namespace {

ServiceVerdict get_verdict(const proto::DownlinkMessage& message) {
  if (message.go_local().retry_after_ns() > 0) {
    return ServiceVerdict::kSuspended;
  }
  return message.has_chunk() || message.has_go_local() ? ServiceVerdict::kServed
                                                       : ServiceVerdict::kNone;
}

}  // namespace

void ShardLink::send_message(BrainTime now, RobotKey key, const Endpoint& destination,
                             const proto::DownlinkMessage& message, Duration lifetime) {
  message.SerializeToString(&bytes_);
  environment_.send_message(now, {key, destination, bytes_, lifetime, get_verdict(message)});
  send_deferred_message(now, key);
}

void ShardLink::send_chunk(BrainTime now, RobotKey key, const Endpoint& destination,
                           proto::DownlinkMessage& message, Duration lifetime,
                           std::uint32_t copy_count) {
  if (environment_.take_chunk({key, destination, {}, lifetime, get_verdict(message)}, message,
                              copy_count)) {
    return send_deferred_message(now, key);
  }
  for (std::uint32_t index = 0; index <= copy_count; ++index) {
    send_message(now, key, destination, message, lifetime);
  }
}

void ShardLink::defer_message(BrainTime now, RobotKey key, const Endpoint& destination,
                              const proto::DownlinkMessage& message) {
  send_deferred_message(now, key);
  deferred_messages_[key] = {now + kMaxSyncDeferral, destination, message.SerializeAsString()};
  deferral_deadlines_.emplace_back(now + kMaxSyncDeferral, key);
}

void ShardLink::send_deferred_message(BrainTime now, RobotKey key) {
  if (const auto entry = deferred_messages_.find(key); entry != deferred_messages_.end()) {
    environment_.send_message(
        now, {key, entry->second.destination, entry->second.bytes, kMaxSyncDeferral / 2});
    deferred_messages_.erase(entry);
  }
}

void ShardLink::handle_timeout(BrainTime now) {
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
}

void ShardLink::edit_settings(const auto& edit) {
  ShardSettings settings = *settings_;
  edit(settings);
  if (settings != *settings_) {
    settings_ = std::make_shared<ShardSettings>(std::move(settings));
  }
}

void ShardLink::update_config(const ClusterConfig& config) {
  edit_settings([&](ShardSettings& settings) {
    // A grant does not expire, so the robots of a removed site would otherwise stay served.
    std::set<SiteId>& site_ids = settings.site_ids.emplace();
    for (const SiteConfig& site : config.sites) {
      site_ids.insert(site.id);
    }
    // The backlog of a pause: every request in it is past its start time.
    settings.max_packet_age = config.control.horizon / 2;
  });
}

void ShardLink::set_at_packet_limit(bool is_at_packet_limit) {
  if (is_at_packet_limit != settings_->is_at_packet_limit) {
    edit_settings(
        [&](ShardSettings& settings) { settings.is_at_packet_limit = is_at_packet_limit; });
  }
}

void ShardLink::add_revocation(RobotKey key, std::uint32_t min_key_generation) {
  edit_settings([&](ShardSettings& settings) {
    std::uint32_t& generation = settings.min_key_generations[key];
    generation = std::max(generation, min_key_generation);
  });
}

void ShardLink::set_revocations(SiteId site_id, const proto::LoadReportReply& reply) {
  edit_settings([&](ShardSettings& settings) {
    auto& generations = settings.min_key_generations;
    generations.erase(generations.lower_bound(make_robot_key(site_id, RobotId{0})),
                      generations.upper_bound(make_robot_key(site_id, RobotId{UINT32_MAX})));
    for (const proto::Revocation& revocation : reply.revocations()) {
      generations[make_robot_key(site_id, RobotId{revocation.robot_id()})] =
          revocation.min_key_generation();
    }
  });
}

}  // namespace fleetbrain
