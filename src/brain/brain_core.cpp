#include "brain/brain_core.h"

#include "brain/model_switch.h"
#include "brain/pause_meter.h"
#include "brain/scheduler/chunk_scheduler.h"
#include "brain/scheduler/input_pool.h"
#include "brain/transport/ledger_link.h"
#include "brain/transport/packet_limit.h"
#include "brain/transport/packet_shard.h"
#include "ledger/placement/site_subset.h"

namespace fleetbrain {
namespace {

constexpr Duration kSweepInterval = 10s;

}  // namespace

class BrainCore::Implementation {
 public:
  Implementation(BrainTime now, const ClusterConfig& config, BrainId brain_id,
                 const ClusterSecrets& cluster_secrets, const SecretKey& random_seed,
                 BrainEnvironment& brain_environment)
      : environment(brain_environment),
        models(brain_id, std::bind_front(&FaultIsolation::is_input_at_fault, &isolation)),
        channels(environment),
        isolation(environment, SecureRandom(random_seed).draw_integer()),
        scheduler(now, config, brain_id, cluster_secrets, channels, robots, isolation, environment),
        ledger_link(brain_id, channels, robots, isolation, models, environment),
        input_pool(config.policy.joints.size()),
        next_report_time(now),
        next_sweep_time(now),
        last_event_time(now) {
    update_links(config);
  }

  void update_links(const ClusterConfig& config) {
    channels.update_config(config);
    ledger_link.update_config(config);
    models.update_config(config.policy, config.control.horizon);
    scheduler.set_model_version(models.get_version());
  }

  void update_model(BrainTime now) {
    if (!models.has_rollout()) {
      return;
    }
    if (const std::optional<ModelFault> fault = scheduler.take_model_fault(now)) {
      models.record_fault(now, *fault);
    }
    if (models.advance_phase(now, scheduler.get_model_usage(now))) {
      scheduler.replace_model(models.get_version());
      environment.load_model(models.get_version());
    }
    const CanaryMonitor& canary = scheduler.get_canary();
    models.set_slowdown(canary.get_batch_count(), canary.get_log_slowdown_sum());
    isolation.set_excusing(models.is_canary());
    scheduler.set_draining(is_draining || models.is_draining());
  }

  [[nodiscard]] BrainTime get_next_deadline() const {
    return std::min({scheduler.get_next_deadline(), channels.get_next_deadline(),
                     ledger_link.get_next_deadline(), next_report_time,
                     pauses.get_next_deadline(last_event_time)});
  }

  // Call it first for every event.
  void detect_pause(BrainTime now) {
    if (now - last_event_time > kPauseThreshold) {
      const Duration lateness = now - std::max(last_event_time, get_next_deadline());
      if (lateness > kPauseThreshold) {
        scheduler.exclude_pause(lateness);
        pauses.record_pause(now, lateness);
      }
    }
    last_event_time = now;
  }

  void update_packet_limit(BrainTime now) {
    packet_limit.update_rates(now, scheduler.get_counters().held_chunk_count);
    scheduler.set_driver_limits(packet_limit.get_limits());
    channels.set_at_packet_limit(packet_limit.is_at_limit());
  }

  // A shard may have opened the message before a revocation, or before a pause.
  void handle_message(BrainTime now, ReceivedMessage& received) {
    const ShardSettings& settings = *channels.get_settings();
    if (settings.is_obsolete(received.identity)) {
      ++rejected_packet_count;
    } else if (now - received.arrival_time <= settings.max_packet_age) {
      RobotEntry& robot = robots.ensure_robot(received.get_key());
      robot.last_message_time = now;
      const auto lock = robot.lock_plan();
      dispatch_message(now, received, robot);
    }
  }

  void dispatch_message(BrainTime now, ReceivedMessage& received, RobotEntry& robot) {
    const BrainTime arrival_time = received.arrival_time;
    const Endpoint& source = received.source;
    proto::UplinkMessage& uplink = received.message;
    if (received.is_dropped) {
      scheduler.get_intake().refuse_dropped_request(now, arrival_time, source, robot,
                                                    uplink.chunk_request());
    } else if (uplink.has_chunk_request()) {
      if (!received.is_bulk) {
        packet_limit.count_small_request();
      }
      scheduler.get_intake().handle_request(now, received, robot);
    } else if (uplink.has_probe()) {
      scheduler.get_reply_sender().reply_to_probe(now, arrival_time, source, robot, uplink.probe());
    } else if (uplink.has_boot_request() || uplink.has_sync_request()) {
      ++ledger_call_count;
      ledger_link.forward_call(now, received.identity, source, uplink);
    }
  }

  BrainEnvironment& environment;
  ModelSwitch models;
  bool is_draining = false;  // As set_draining has requested.
  ShardLink channels;
  RobotTable robots;
  PacketLimit packet_limit;
  PauseMeter pauses;
  FaultIsolation isolation;
  ChunkScheduler scheduler;
  LedgerLink ledger_link;
  InputPool input_pool;
  Inbox inline_inbox;  // Of handle_datagram and handle_shard_timeout.
  std::uint64_t ledger_call_count = 0;
  std::uint64_t rejected_packet_count = 0;
  VersionMismatches version_mismatches;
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

void BrainCore::decode_requests(Inbox& inbox) {
  implementation_->input_pool.decode_requests(inbox);
}

void BrainCore::handle_inbox(BrainTime now, Inbox& inbox) {
  Implementation& core = *implementation_;
  decode_requests(inbox);
  core.detect_pause(now);
  core.rejected_packet_count += inbox.rejected_packet_count;
  if (VersionMismatches mismatches = inbox.version_mismatches; mismatches.packet_count > 0) {
    mismatches.packet_count += core.version_mismatches.packet_count;
    core.version_mismatches = mismatches;
  }
  for (const auto& [shard_index, load] : inbox.loads) {
    core.packet_limit.set_bulk_load(shard_index, load);
    core.update_packet_limit(now);
  }
  for (const ReceivedMessage& message : inbox.get_messages()) {
    core.robots.prefetch_service(message.get_key());
  }
  for (ReceivedMessage& message : inbox.get_messages()) {
    core.handle_message(now, message);
  }
}

const std::shared_ptr<const ShardSettings>& BrainCore::get_shard_settings() const {
  return implementation_->channels.get_settings();
}

PacketOutcome BrainCore::handle_datagram(BrainTime now, const ReceivedDatagram& datagram,
                                         PacketShard& shard) {
  const PacketOutcome outcome =
      shard.receive_packet(now, datagram, *get_shard_settings(), implementation_->inline_inbox);
  handle_inline_inbox(now);
  return outcome;
}

void BrainCore::handle_shard_timeout(BrainTime now, BrainTime read_time, PacketShard& shard) {
  shard.handle_timeout(read_time, implementation_->inline_inbox);
  handle_inline_inbox(now);
}

void BrainCore::handle_inline_inbox(BrainTime now) {
  if (Inbox& inbox = implementation_->inline_inbox; !inbox.is_empty()) {
    handle_inbox(now, inbox);
    inbox.clear();
  }
}

void BrainCore::prefetch_robot(RobotKey key) const { implementation_->robots.prefetch_robot(key); }

void BrainCore::handle_worker_ready(BrainTime now, std::size_t worker_index,
                                    Duration warm_up_time) {
  implementation_->detect_pause(now);
  implementation_->scheduler.handle_worker_ready(now, worker_index, warm_up_time);
  implementation_->next_report_time = now;
}

void BrainCore::handle_worker_failure(BrainTime now, std::size_t worker_index,
                                      const std::string& error) {
  Implementation& core = *implementation_;
  core.detect_pause(now);
  core.scheduler.handle_worker_failure(now, worker_index);
  if (!error.empty()) {
    core.models.record_worker_failure(now, error);
  }
}

void BrainCore::handle_batch_completion(BrainTime now, std::size_t worker_index,
                                        const Result<std::vector<PolicyChunk>>& chunks,
                                        Duration delivery_delay,
                                        std::span<const InputFault> faults) {
  implementation_->detect_pause(now);
  implementation_->scheduler.get_dispatcher().handle_batch_completion(now, worker_index, chunks,
                                                                      delivery_delay, faults);
  implementation_->scheduler.get_decoding().handle_queue_change(now);
  if (implementation_->scheduler.get_canary().has_fault() && implementation_->models.is_canary()) {
    implementation_->next_report_time = now;
  }
}

void BrainCore::handle_decoding_completion(BrainTime now, std::size_t decoder_index,
                                           Result<SharedTensors> tensors, Duration wakeup_delay) {
  implementation_->detect_pause(now);
  implementation_->scheduler.get_decoding().handle_completion(now, decoder_index,
                                                              std::move(tensors), wakeup_delay);
}

void BrainCore::recycle_inputs(std::vector<PolicyInput> inputs) {
  implementation_->input_pool.add_inputs(std::move(inputs));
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
    core.update_model(now);
    core.ledger_link.send_load_reports(now, get_status(now),
                                       core.scheduler.get_admission().get_robots());
  }
  if (now >= core.next_sweep_time) {
    core.next_sweep_time = now + kSweepInterval;
    core.robots.erase_idle_robots(now);
    core.isolation.erase_old_records(now);
  }
}

BrainTime BrainCore::get_next_deadline() const { return implementation_->get_next_deadline(); }

void BrainCore::update_config(BrainTime now, const std::shared_ptr<const ClusterConfig>& config) {
  Implementation& core = *implementation_;
  core.detect_pause(now);
  core.scheduler.update_config(*config);
  core.update_links(*config);
}

void BrainCore::set_draining(BrainTime now, bool is_draining) {
  implementation_->detect_pause(now);
  implementation_->is_draining = is_draining;
  implementation_->scheduler.set_draining(is_draining || implementation_->models.is_draining());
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

PacketCounts BrainCore::get_packet_counts() const {
  const BrainCounters& counters = get_counters();
  return {counters.request_count, counters.probe_count, implementation_->ledger_call_count};
}

BrainStatus BrainCore::get_status(BrainTime now) const {
  BrainStatus status = implementation_->scheduler.get_status(now);
  status.model_version = implementation_->models.get_version();
  status.stall_fraction = implementation_->pauses.get_stall_fraction(now);
  status.bulk_load = implementation_->packet_limit.get_total_load();
  status.counters.rejected_packet_count = implementation_->rejected_packet_count;
  status.version_mismatches = implementation_->version_mismatches;
  return status;
}

}  // namespace fleetbrain
