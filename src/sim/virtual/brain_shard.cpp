#include "sim/virtual/brain_shard.h"

#include <fmt/core.h>

#include <algorithm>

#include "policy/simulated/batch_delay.h"
#include "policy/simulated/input_effect.h"
#include "policy/simulated/simulated_video.h"
#include "sim/virtual/ledger_process.h"
#include "sim/world/layout.h"
#include "sim/world/random_streams.h"
#include "support/common/prefetch.h"

namespace fleetbrain::sim {
namespace {

// Linux's default limit, and what it charges for a packet beyond the payload.
constexpr std::size_t kSocketBufferBytes = 2 * 212'992;
constexpr std::size_t kPacketMetadataBytes = 768;
// A decoding time is uniform within this fraction of its mean.
constexpr double kDecodingTimeSpread = 0.4;

// Without virtual.decoders, video is decoded as JPEG is: in no time.
DecodingLimits get_decoding_limits(const Scenario& scenario) {
  const VirtualSettings& settings = scenario.virtual_time;
  const bool has_video = scenario.control.codec == Codec::kVideo;
  return {std::max(settings.decoder_count, has_video ? 1U : 0U),
          settings.decoded_requests_per_worker, has_video ? settings.pictures_per_brain : 0};
}

}  // namespace

BrainShard::BrainShard(VirtualContext& context, std::uint32_t machine)
    : context_(context),
      machine_(machine),
      queue_(context.network.brain_queues[machine]),
      random_(make_random(context.scenario.seed, RandomStream::kBrain, machine)) {}

void BrainShard::run_window() {
  queue_.collect_posted_events();
  const Duration window_end = context_.network.window_end;
  if (context_.exceeds_cache && core_) {
    prefetch_packets(window_end);
  }
  while (std::min({queue_.get_next_time(), deadline_, packet_deadline_}) < window_end) {
    if (queue_.get_next_time() <= std::min(deadline_, packet_deadline_)) {
      now_ = queue_.get_next_time();
      receive_event(queue_.pop_event());
    } else if (packet_deadline_ <= deadline_) {
      now_ = std::exchange(packet_deadline_, Duration::max());
      packet_thread_->handle_timeout(clock_.to_brain_time(now_));
    } else {
      now_ = std::exchange(deadline_, Duration::max());
      core_->handle_timeout(clock_.to_brain_time(now_));
    }
    update_deadline();
  }
}

void BrainShard::start_process(Duration now, std::uint32_t start_count, const BrainClock& clock,
                               const std::shared_ptr<const ClusterConfig>& config) {
  const BrainId brain_id{context_.network.get_brain(machine_)};
  const std::size_t worker_count = config->find_brain(brain_id)->worker_count;
  worker_results_.resize(worker_count, std::vector<PolicyChunk>{});
  worker_batches_.resize(worker_count);
  worker_caches_.assign(worker_count, {});
  effect_delays_.resize(worker_count);
  completion_times_.resize(worker_count, Duration::max());
  ready_times_.resize(worker_count);
  failure_indices_.resize(worker_count);
  now_ = now;
  clock_ = clock;
  start_count_ = start_count;
  config_ = config;
  batch_delay_ = config->policy.simulated;
  core_.emplace(clock_.to_brain_time(now), config, brain_id, context_.cluster_secret,
                derive_random_seed("brain"), static_cast<BrainEnvironment&>(*this));
  packet_thread_.emplace(*core_, context_.cluster_secret, derive_random_seed("shard"),
                         static_cast<DatagramSink&>(*this),
                         context_.scenario.virtual_time.receive_time_per_mib);
  if (const DecodingLimits limits = get_decoding_limits(context_.scenario);
      limits.decoder_count > 0) {
    core_->set_decoding_limits(limits);
    decoding_jobs_.resize(limits.decoder_count);
  }
  for (std::size_t worker = 0; worker < worker_results_.size(); ++worker) {
    core_->handle_worker_ready(clock_.to_brain_time(now), worker);
  }
  update_deadline();
}

void BrainShard::stop_process() {
  packet_thread_.reset();
  core_.reset();
  std::ranges::fill(completion_times_, Duration::max());
  is_paused_ = false;
  deferred_events_.clear();
  socket_bytes_ = 0;
  update_deadline();
}

void BrainShard::set_paused(Duration now, bool is_paused) {
  now_ = now;
  is_paused_ = is_paused;
  if (!is_paused) {
    for (const DeferredEvent& deferred : std::exchange(deferred_events_, {})) {
      handle_event(deferred.arrival_time, deferred.event);
    }
    socket_bytes_ = 0;
  }
  update_deadline();
}

void BrainShard::set_batch_time_factor(Duration now, double factor) {
  now_ = now;
  const double change = factor / std::exchange(batch_time_factor_, factor);
  for (std::size_t worker = 0; change != 1 && worker < completion_times_.size(); ++worker) {
    if (completion_times_[worker] != Duration::max()) {
      const Duration remainder = completion_times_[worker] - now;
      const Duration fixed_part = std::min(remainder, effect_delays_[worker]);
      schedule_completion(worker, scale_duration(remainder - fixed_part, change) + fixed_part);
    }
  }
}

void BrainShard::start_draining(Duration now) {
  now_ = now;
  core_->set_draining(clock_.to_brain_time(now), true);
  update_deadline();
}

BrainStatus BrainShard::get_status(Duration now) const {
  return core_->get_status(clock_.to_brain_time(now));
}

void BrainShard::send_datagram(const Endpoint& destination, std::string_view packet) {
  Network& network = context_.network;
  const std::uint32_t robot = get_endpoint_index(destination) & ~kCellularAddressBit;
  const Radio radio = robot == get_endpoint_index(destination) ? Radio::kWifi : Radio::kCellular;
  if (robot < network.robot_addresses.size()) {
    const RobotAddress& address = network.robot_addresses[robot];
    network.robot_queues[address.shard].post_event(
        now_, {machine_, next_serial_++},
        {RobotEvent::Kind::kLinkEntry, address.arm_index, context_.network.get_brain(machine_),
         std::string(packet), /*is_injected=*/false, radio});
  }
}

void BrainShard::start_batch(std::size_t worker_index, std::vector<PolicyInput> inputs) {
  std::vector<PolicyChunk>& chunks = *worker_results_[worker_index];
  chunks.resize(inputs.size());
  const Duration refresh_delay = draw_refresh_delay(batch_delay_, count_refreshes(inputs), random_);
  const Duration delay = refresh_delay + draw_batch_delay(batch_delay_, inputs.size(), random_);
  const SimulatedBatch& batch = worker_batches_[worker_index] =
      simulate_batch(inputs, chunks, delay, batch_delay_.effect);
  worker_caches_[worker_index].use_caches(inputs, chunks,
                                          scale_duration(refresh_delay, batch_time_factor_));
  effect_delays_[worker_index] = batch.duration - delay;
  if (!batch.failing_robots.empty()) {
    failure_indices_[worker_index] = worker_failures_.size();
    worker_failures_.push_back(
        {.time = now_,
         .brain = context_.network.get_brain(machine_),
         .robots = find_robot_indices(context_.scenario, batch.failing_robots)});
  }
  schedule_completion(worker_index,
                      scale_duration(delay, batch_time_factor_) + batch.duration - delay);
}

void BrainShard::start_decoding(std::size_t decoder_index, DecodingJob&& job) {
  decoding_jobs_[decoder_index] = std::move(job);
  const double factor = context_.scenario.virtual_time.decoder_count > 0
                            ? random_.draw_uniform(1 - kDecodingTimeSpread, 1 + kDecodingTimeSpread)
                            : 0;
  queue_.push_event(now_ + scale_duration(context_.scenario.virtual_time.decoding_time, factor),
                    {BrainEvent::Kind::kDecodingCompletion, start_count_, decoder_index});
}

// An input that the policy would refuse stands for a corrupt image.
void BrainShard::finish_decoding(std::size_t decoder_index) {
  std::vector<Tensor> tensors = std::move(decoding_jobs_[decoder_index].tensors);
  const bool is_corrupt = find_input_effect(tensors) == InputEffect::kRefuse;
  if (const auto frame = std::move(decoding_jobs_[decoder_index].frame); frame && !is_corrupt) {
    const auto picture = *decode_simulated_frame(tensors, frame->sequence, frame->reference.get());
    picture_events_.push_back({now_, picture->robot, context_.network.get_brain(machine_),
                               std::uint64_t{machine_} << 32 | start_count_, frame->sequence.value,
                               picture->reference_sequence.value});
    frame->picture = picture;
  }
  core_->handle_decoding_completion(
      clock_.to_brain_time(now_), decoder_index,
      is_corrupt ? Result<SharedTensors>(Error{"simulated corrupt image"})
                 : SharedTensors(std::make_shared<std::vector<Tensor>>(std::move(tensors))));
}

void BrainShard::finish_batch(std::size_t worker_index) {
  const BrainTime now = clock_.to_brain_time(now_);
  set_failure_end(worker_index, now_);
  // The core starts the worker's next batch while it still reads these results.
  const SimulatedBatch batch = std::move(worker_batches_[worker_index]);
  std::swap(finished_result_, worker_results_[worker_index]);
  if (batch.result) {
    core_->handle_batch_completion(now, worker_index, finished_result_, {}, batch.faults);
    return;
  }
  core_->handle_batch_completion(now, worker_index, batch.result.error());
  schedule_restart(worker_index, kSimulatedRestartTime);
}

void BrainShard::schedule_restart(std::size_t worker_index, Duration delay) {
  ready_times_[worker_index] = now_ + delay;
  queue_.push_event(now_ + delay, {BrainEvent::Kind::kWorkerRestart, start_count_, worker_index});
}

void BrainShard::load_model(const std::string& version) {
  batch_delay_ = config_->policy.versions.at(version);
  worker_caches_.assign(worker_caches_.size(), {});
  for (std::size_t worker = 0; worker < ready_times_.size(); ++worker) {
    schedule_restart(worker, batch_delay_.warm_up_time);
  }
}

void BrainShard::set_failure_end(std::size_t worker_index, Duration batch_end_time) {
  if (const SimulatedBatch& batch = worker_batches_[worker_index]; !batch.failing_robots.empty()) {
    WorkerFailureEvent& failure = worker_failures_[failure_indices_[worker_index]];
    failure.duration = batch_end_time + (batch.result ? 0s : kSimulatedRestartTime) - failure.time;
  }
}

// Two passes, because the second reads the packets.
void BrainShard::prefetch_packets(Duration window_end) {
  queue_.visit_events_before(window_end,
                             [](const BrainEvent& event) { prefetch_elements(event.packet); });
  queue_.visit_events_before(window_end, [&](const BrainEvent& event) {
    const RobotKey key = read_robot_key(event.packet);
    packet_thread_->get_shard().prefetch_channel(key);
    core_->prefetch_robot(key);
  });
}

void BrainShard::schedule_completion(std::size_t worker_index, Duration delay) {
  completion_times_[worker_index] = now_ + delay;
  set_failure_end(worker_index, now_ + delay);
  queue_.push_event(now_ + delay, {BrainEvent::Kind::kBatchCompletion, start_count_, worker_index});
}

void BrainShard::submit_ledger_request(std::uint64_t request_id, proto::LedgerRequest request) {
  Network& network = context_.network;
  network.ledger_queues[network.get_ledger_lane(machine_)].post_event(
      now_, {machine_, next_serial_++},
      {machine_, start_count_,
       [request_id, request = std::move(request)](LedgerProcess& process) mutable {
         process.submit_brain_request(request_id, std::move(request));
       }});
}

void BrainShard::receive_event(BrainEvent event) {
  const bool is_datagram = event.kind == BrainEvent::Kind::kDatagram;
  if (!core_ || (!is_datagram && event.start_count != start_count_)) {
    return;
  }
  if (event.kind == BrainEvent::Kind::kBatchCompletion) {
    if (completion_times_[event.subject] != now_) {
      return;
    }
    completion_times_[event.subject] = Duration::max();
  }
  if (!is_paused_) {
    handle_event(now_, event);
  } else if (!is_datagram || socket_bytes_ < kSocketBufferBytes) {
    socket_bytes_ += is_datagram ? event.packet.size() + kPacketMetadataBytes : 0;
    deferred_events_.push_back({now_, std::move(event)});
  }
}

void BrainShard::handle_event(Duration arrival_time, const BrainEvent& event) {
  const BrainTime now = clock_.to_brain_time(now_);
  switch (event.kind) {
    case BrainEvent::Kind::kDatagram:
      packet_thread_->receive_packet(
          now, {clock_.to_brain_time(arrival_time),
                make_virtual_endpoint(static_cast<std::uint32_t>(event.subject), kRobotPort),
                event.packet});
      break;
    case BrainEvent::Kind::kBatchCompletion:
      finish_batch(event.subject);
      break;
    case BrainEvent::Kind::kDecodingCompletion:
      finish_decoding(event.subject);
      break;
    case BrainEvent::Kind::kWorkerRestart:
      if (ready_times_[event.subject] == arrival_time) {
        ready_times_[event.subject] = Duration::max();
        core_->handle_worker_ready(now, event.subject, kSimulatedRestartTime);
      }
      break;
    case BrainEvent::Kind::kLedgerResponse:
      core_->handle_ledger_response(now, event.subject, *event.response);
      break;
  }
}

SecretKey BrainShard::derive_random_seed(std::string_view purpose) const {
  return derive_key(context_.cluster_secret, purpose, fmt::format("{} {}", machine_, start_count_));
}

void BrainShard::update_deadline() {
  const auto compute_deadline = [this](const auto& component, Duration previous_deadline) {
    return component && !is_paused_ ? std::max(clock_.to_run_time(component->get_next_deadline()),
                                               std::min(previous_deadline, now_ + kMinTimeoutDelay))
                                    : Duration::max();
  };
  deadline_ = compute_deadline(core_, deadline_);
  packet_deadline_ = compute_deadline(packet_thread_, packet_deadline_);
}

}  // namespace fleetbrain::sim
