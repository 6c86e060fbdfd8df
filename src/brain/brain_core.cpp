#include "brain/brain_core.h"

#include "brain/scheduler/chunk_scheduler.h"
#include "brain/transport/bulk_receiver.h"
#include "brain/transport/ledger_link.h"
#include "brain/transport/packet_limit.h"
#include "ledger/placement/site_subset.h"

namespace fleetbrain {
namespace {

// An event this long after the core's own deadline means that the process was not running.
constexpr Duration kPauseThreshold = 20ms;
constexpr Duration kSweepInterval = 10s;

}  // namespace

class BrainCore::Implementation {
 public:
  Implementation(BrainTime now, const ClusterConfig& config, BrainId brain_id,
                 const ClusterSecrets& cluster_secrets, const SecretKey& random_seed,
                 BrainEnvironment& environment)
      : channels(cluster_secrets, random_seed, environment),
        isolation(environment, SecureRandom(random_seed).draw_integer()),
        scheduler(now, config, brain_id, cluster_secrets, channels, robots, isolation, environment),
        ledger_link(brain_id, channels, isolation, environment),
        horizon(config.control.horizon),
        next_report_time(now),
        next_sweep_time(now),
        last_event_time(now) {
    update_sites(config);
  }

  // A grant does not expire, so the robots of a removed site would otherwise stay served.
  void update_sites(const ClusterConfig& config) {
    std::set<SiteId> site_ids;
    for (const SiteConfig& site : config.sites) {
      site_ids.insert(site.id);
    }
    channels.set_site_ids(std::move(site_ids));
    ledger_link.update_config(config);
  }

  [[nodiscard]] BrainTime get_next_deadline() const {
    return std::min({scheduler.get_next_deadline(), channels.get_next_deadline(),
                     ledger_link.get_next_deadline(), next_report_time});
  }

  // Call it first for every event.
  void detect_pause(BrainTime now) {
    if (now - last_event_time > kPauseThreshold) {
      const Duration lateness = now - std::max(last_event_time, get_next_deadline());
      if (lateness > kPauseThreshold) {
        scheduler.exclude_pause(lateness);
      }
    }
    last_event_time = now;
  }

  // The backlog of a pause: every request in it is past its start time.
  [[nodiscard]] bool is_stale(BrainTime now, BrainTime arrival_time) const {
    return now - arrival_time > horizon / 2;
  }

  void update_packet_limit(BrainTime now) {
    packet_limit.update_rates(now, scheduler.get_counters().held_chunk_count);
    scheduler.set_driver_limits(packet_limit.get_limits());
  }

  void dispatch_message(BrainTime now, BrainTime arrival_time, const Endpoint& source,
                        const RobotChannel& sender, proto::UplinkMessage& uplink) {
    RobotEntry& robot = robots.ensure_robot(sender.get_key());
    if (uplink.has_chunk_request()) {
      scheduler.get_intake().handle_request(now, arrival_time, source, robot,
                                            *uplink.mutable_chunk_request());
    } else if (uplink.has_probe()) {
      scheduler.get_reply_sender().reply_to_probe(now, arrival_time, source, robot, uplink.probe());
    } else if (uplink.has_boot_request() || uplink.has_sync_request()) {
      ledger_link.forward_call(now, sender.identity, source, uplink);
    }
  }

  ChannelTable channels;
  RobotTable robots;
  PacketLimit packet_limit;
  FaultIsolation isolation;
  ChunkScheduler scheduler;
  LedgerLink ledger_link;
  proto::UplinkMessage message;
  Duration horizon;
  BrainTime next_report_time;
  BrainTime next_sweep_time;
  BrainTime last_event_time;
};

BrainCore::BrainCore(BrainTime now, const std::shared_ptr<const ClusterConfig>& config,
                     BrainId brain_id, const ClusterSecrets& cluster_secrets,
                     const SecretKey& random_seed, BrainEnvironment& environment)
    : implementation_(std::make_unique<Implementation>(now, *config, brain_id, cluster_secrets,
                                                       random_seed, environment)) {}

BrainCore::~BrainCore() = default;

void BrainCore::handle_datagram(BrainTime now, BrainTime arrival_time, const Endpoint& source,
                                std::string_view packet) {
  Implementation& core = *implementation_;
  core.detect_pause(now);
  if (core.is_stale(now, arrival_time) ||
      (core.packet_limit.is_at_limit() && core.channels.is_probable_copy(now, packet))) {
    return;
  }
  proto::UplinkMessage& message = core.message;
  const RobotChannel* sender = core.channels.receive_packet(now, source, packet, message,
                                                            /*filter=*/nullptr, now - arrival_time);
  if (sender == nullptr) {
    return;
  }
  if (message.has_chunk_request()) {
    core.packet_limit.count_small_request();
  }
  core.dispatch_message(now, arrival_time, source, *sender, message);
}

void BrainCore::handle_bulk_output(BrainTime now, std::size_t receiver_index,
                                   BulkReceiver& receiver) {
  Implementation& core = *implementation_;
  core.detect_pause(now);
  if (receiver.take_load_update()) {
    core.packet_limit.set_bulk_load(receiver_index, receiver.get_load());
    core.update_packet_limit(now);
    receiver.copy_revocations(core.channels);
  }
  for (BulkMessage& bulk : receiver.get_messages()) {
    RobotChannel* sender = core.channels.accept_sender(now, bulk.identity);
    if (sender != nullptr && !core.is_stale(now, bulk.arrival_time)) {
      RobotEntry& robot = core.robots.ensure_robot(sender->get_key());
      sender->channel.record_peer_version(bulk.source, bulk.version);
      if (bulk.is_dropped) {
        core.scheduler.get_intake().refuse_dropped_request(now, bulk.arrival_time, bulk.source,
                                                           robot, bulk.message.chunk_request());
      } else {
        core.dispatch_message(now, bulk.arrival_time, bulk.source, *sender, bulk.message);
      }
      receiver.set_shed(robot.service.key, robot.service.state == ServiceState::kShed);
    }
  }
  receiver.get_messages().clear();
}

void BrainCore::prefetch_sender(std::string_view packet) const {
  const RobotIdentity identity = parse_packet_identity(packet).value_or(RobotIdentity{});
  const RobotKey key = make_robot_key(identity.site_id, identity.robot_id);
  implementation_->channels.prefetch_channel(key);
  implementation_->robots.prefetch_robot(key);
}

void BrainCore::handle_worker_ready(BrainTime now, std::size_t worker_index,
                                    Duration warm_up_time) {
  implementation_->detect_pause(now);
  implementation_->scheduler.handle_worker_ready(now, worker_index, warm_up_time);
  implementation_->next_report_time = now;
}

void BrainCore::handle_worker_failure(BrainTime now, std::size_t worker_index) {
  implementation_->detect_pause(now);
  implementation_->scheduler.handle_worker_failure(now, worker_index);
}

void BrainCore::handle_batch_completion(BrainTime now, std::size_t worker_index,
                                        const Result<std::vector<PolicyChunk>>& chunks,
                                        Duration delivery_delay,
                                        std::span<const InputFault> faults) {
  implementation_->detect_pause(now);
  implementation_->scheduler.get_dispatcher().handle_batch_completion(now, worker_index, chunks,
                                                                      delivery_delay, faults);
  implementation_->scheduler.get_decoding().handle_queue_change(now);
}

void BrainCore::handle_decoding_completion(BrainTime now, std::size_t decoder_index,
                                           Result<SharedTensors> tensors, Duration wakeup_delay) {
  implementation_->detect_pause(now);
  implementation_->scheduler.get_decoding().handle_completion(now, decoder_index,
                                                              std::move(tensors), wakeup_delay);
}

void BrainCore::recycle_inputs(std::vector<PolicyInput> inputs) {
  implementation_->scheduler.recycle_inputs(std::move(inputs));
}

void BrainCore::handle_ledger_response(BrainTime now, std::uint64_t request_id,
                                       const proto::LedgerResponse& response) {
  implementation_->detect_pause(now);
  implementation_->ledger_link.handle_response(now, request_id, response);
}

void BrainCore::handle_timeout(BrainTime now) {
  Implementation& core = *implementation_;
  core.detect_pause(now);
  core.scheduler.handle_timeout(now);
  core.channels.handle_timeout(now);
  core.ledger_link.handle_timeout(now);
  if (now >= core.next_report_time) {
    core.next_report_time = now + kLoadReportInterval;
    core.packet_limit.update_shed_count(
        now, std::ranges::count(core.scheduler.get_admission().get_robots(), ServiceState::kShed,
                                &RobotService::state));
    core.update_packet_limit(now);
    core.ledger_link.send_load_reports(now, get_status(now),
                                       core.scheduler.get_admission().get_robots());
  }
  if (now >= core.next_sweep_time) {
    core.next_sweep_time = now + kSweepInterval;
    core.channels.erase_idle_channels(
        now, [&](RobotKey key) { return core.robots.try_erase_robot(key); });
    core.isolation.erase_old_records(now);
  }
}

BrainTime BrainCore::get_next_deadline() const { return implementation_->get_next_deadline(); }

void BrainCore::update_config(BrainTime now, const std::shared_ptr<const ClusterConfig>& config) {
  Implementation& core = *implementation_;
  core.detect_pause(now);
  core.horizon = config->control.horizon;
  core.scheduler.update_config(*config);
  core.update_sites(*config);
}

void BrainCore::set_draining(BrainTime now, bool is_draining) {
  implementation_->detect_pause(now);
  implementation_->scheduler.set_draining(is_draining);
  implementation_->next_report_time = now;
}

void BrainCore::restore_revocation(SiteId site_id, RobotId robot_id,
                                   std::uint32_t min_key_generation) {
  implementation_->channels.add_revocation(make_robot_key(site_id, robot_id), min_key_generation);
}

void BrainCore::set_decoding_limits(const DecodingLimits& limits) {
  implementation_->scheduler.get_decoding().set_limits(limits);
}

void BrainCore::set_driver_limits(const DriverLimits& limits) {
  implementation_->packet_limit.set_driver_limits(limits);
  implementation_->scheduler.set_driver_limits(implementation_->packet_limit.get_limits());
}

const BrainCounters& BrainCore::get_counters() const {
  return implementation_->scheduler.get_counters();
}

BrainStatus BrainCore::get_status(BrainTime now) const {
  BrainStatus status = implementation_->scheduler.get_status(now);
  status.bulk_load = implementation_->packet_limit.get_total_load();
  status.counters.rejected_packet_count += status.bulk_load.rejected_packet_count;
  return status;
}

}  // namespace fleetbrain
