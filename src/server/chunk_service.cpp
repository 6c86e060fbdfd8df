#include "server/chunk_service.h"

#include <pthread.h>

#include "brain/batch_plans.h"
#include "server/required_thread.h"
#include "support/common/check.h"
#include "support/common/process.h"
#include "support/logging/log.h"

namespace fleetbrain {
namespace {

constexpr Duration kWarmUpRetryDelay = 200ms;
constexpr Duration kHealthCheckInterval = 100ms;
// It exceeds the core's time for one read or batch. With fewer cores, spinning delays the holder.
constexpr Duration kMutexSpinTime = 300us;
constexpr std::size_t kMinSpinningCoreCount = 4;
// If the core runs for longer after it has started a batch, the excess is not the batch's time.
constexpr Duration kMaxHandoverTime = 1ms;
// Between two wake-ups of the ledger thread, which can be on the same core.
constexpr Duration kHighRateSubmissionInterval = 16ms;

void log_refusal(RobotKey robot_key, const std::string& message) {
  log_event(LogLevel::kWarning, "policy_refused_request",
            {{"site_id", get_site_id(robot_key).value},
             {"robot_id", get_robot_id(robot_key).value},
             {"error", message}});
}

void fill_inputs(BatchPlans* plans, std::span<PolicyInput> inputs) {
  if (plans != nullptr) {
    plans->fill_inputs(inputs);
  }
}

// Reuses the memory of `chunks`, which can have more elements than `inputs` afterwards.
std::span<const InputFault> compute_chunks(Policy& policy, const std::vector<PolicyInput>& inputs,
                                           Result<std::vector<PolicyChunk>>& chunks) {
  chunks->resize(std::max(chunks->size(), inputs.size()));
  const std::span outputs(chunks->data(), inputs.size());
  std::ranges::for_each(outputs, &PolicyChunk::clear);
  if (const Result<> result = policy.compute_chunks(inputs, outputs); !result) {
    chunks = result.error();
    return {};
  }
  for (const InputFault& fault : policy.get_input_faults()) {
    const PolicyInput& input = inputs[fault.input_index];
    log_refusal(make_robot_key(input.site_id, input.robot_id), fault.message);
  }
  return policy.get_input_faults();
}

void log_quarantine(const QuarantineEvent& event) {
  log_event(LogLevel::kWarning, "robot_quarantined",
            {{"site_id", event.site_id.value},
             {"robot_id", event.robot_id.value},
             {"duration_ms", event.duration / 1ms},
             {"error", event.cause}});
}

}  // namespace

ChunkService::ChunkService(ChunkServiceOptions options)
    : options_(std::move(options)),
      core_count_(count_usable_cores()),
      shards_(std::move(options_.socket), options_.cluster_secrets, core_count_),
      mutex_(core_count_ >= kMinSpinningCoreCount ? kMutexSpinTime : 0ns),
      workers_(options_.policies.size()),
      core_(read_brain_clock(), options_.config, options_.brain_id, options_.cluster_secrets,
            generate_secret_key(), *this),
      decoding_pool_(options_.decoding_limits, workers_.size(),
                     std::bind_front(&ChunkService::handle_decoding_completion, this)) {
  // The threads wait for the end of the construction.
  const std::lock_guard lock(mutex_);
  core_.set_decoding_limits(options_.decoding_limits);
  for (const MinKeyGeneration& generation : options_.min_key_generations) {
    core_.restore_revocation(generation.site_id, generation.robot_id, generation.value);
  }
  publish_shard_settings();
  set_dscp(options_.config->control.dscp);
  for (std::size_t index = 0; index < workers_.size(); ++index) {
    workers_[index].policy = std::move(options_.policies[index]);
    workers_[index].thread = start_required_thread([this, index] { run_worker(index); });
  }
  chunk_thread_ = start_required_thread([this] { run_chunk_thread(); });
  waiter_.wake_thread();
  shards_.start_threads(std::bind_front(&ChunkService::handle_inbox, this));
}

ChunkService::~ChunkService() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  waiter_.wake_thread();
  chunk_thread_.join();
  shards_.stop_threads();
  for (Worker& worker : workers_) {
    worker.take_batch();  // With its mutex, so that the worker cannot miss the notification.
    worker.wakeup.notify_one();
    worker.policy->cancel_calls();
  }
  for (Worker& worker : workers_) {
    worker.thread.join();
  }
}

void ChunkService::post_ledger_response(std::uint64_t request_id, proto::LedgerResponse response) {
  std::unique_lock lock(response_mutex_);
  responses_.emplace_back(request_id, std::move(response));
  if (responses_.size() == 1 && !is_deferring_) {
    lock.unlock();
    waiter_.wake_thread();
  }
}

void ChunkService::update_config(const std::shared_ptr<const ClusterConfig>& config) {
  const std::lock_guard lock(mutex_);
  for (Worker& worker : workers_) {
    worker.policy->update_config(config->policy);
  }
  set_dscp(config->control.dscp);
  core_.update_config(read_brain_clock(), config);
  waiter_.wake_thread();
}

void ChunkService::set_draining(bool is_draining) {
  const std::lock_guard lock(mutex_);
  core_.set_draining(read_brain_clock(), is_draining);
  waiter_.wake_thread();
}

BrainStatus ChunkService::get_status() {
  const std::lock_guard lock(mutex_);
  return core_.get_status(read_brain_clock());
}

void ChunkService::start_batch(std::size_t worker_index, std::vector<PolicyInput> inputs) {
  Worker& worker = workers_.at(worker_index);
  std::vector<SharedTensors> tensors;
  for (const PolicyInput& input : inputs) {
    if (input.decoded_tensors) {
      tensors.push_back(input.decoded_tensors);
    }
  }
  if (!tensors.empty()) {
    worker.policy->predict_batch(tensors, /*is_final=*/true);
  }
  worker.is_busy = true;
  worker.start_time = event_time_;
  {
    const std::lock_guard lock(worker.mutex);
    worker.batch = std::move(inputs);
  }
  started_workers_.push_back(&worker);
}

void ChunkService::submit_ledger_request(std::uint64_t request_id, proto::LedgerRequest request) {
  requests_.emplace_back(request_id, std::move(request));
}

void ChunkService::load_model(const std::string& version) {
  for (Worker& worker : workers_) {
    worker.policy->request_version(version);
  }
}

void ChunkService::report_failure(BrainTime now, std::size_t worker_index, const Error& error) {
  if (const ReplaceablePolicy& policy = *workers_[worker_index].policy; !policy.is_outdated()) {
    core_.handle_worker_failure(now, worker_index, policy.was_terminated() ? "" : error.message);
  }
}

void ChunkService::set_dscp(int dscp) {
  if (const Result<> result = shards_.set_dscp(dscp); !result) {
    log_event(LogLevel::kWarning, "dscp_failed", {{"error", result.error().message}});
  }
}

void ChunkService::read_deferred_input(Inbox& inbox) {
  shards_.read_deferred_packets(inbox);
  core_.decode_requests(inbox);
}

Duration ChunkService::handle_inbox(Inbox& inbox) {
  core_.decode_requests(inbox);
  std::unique_lock lock(mutex_);
  if (is_stopping_) {
    return {};
  }
  const BrainTime start_time = read_brain_clock();
  core_.handle_inbox(start_time, inbox);
  finish_events(start_time);
  const Duration duration = read_brain_clock() - start_time;
  unlock_core(lock);
  return duration;
}

void ChunkService::handle_decoding_completion(std::size_t decoder_index,
                                              Result<SharedTensors> tensors,
                                              Duration wakeup_delay) {
  std::unique_lock lock(mutex_);
  if (is_stopping_) {
    return;
  }
  const BrainTime now = read_brain_clock();
  core_.handle_decoding_completion(now, decoder_index, std::move(tensors), wakeup_delay);
  finish_events(now);
  unlock_core(lock);
  // The pixels are still in this core's cache.
  for (Worker& worker : workers_) {
    worker.policy->transfer_predicted_inputs();
  }
}

void ChunkService::unlock_core(std::unique_lock<PriorityMutex>& lock,
                               const std::function<void()>& action) {
  const auto started_workers = std::exchange(started_workers_, {});
  for (Worker* worker : started_workers) {
    worker->core_delay = std::max(read_brain_clock() - worker->start_time - kMaxHandoverTime, 0ns);
  }
  auto jobs = std::exchange(decoding_jobs_, {});
  const auto quarantines = std::exchange(quarantines_, {});
  const auto image_refusals = std::exchange(image_refusals_, {});
  lock.unlock();
  for (Worker* worker : started_workers) {
    worker->wakeup.notify_one();
  }
  if (action) {
    action();
  }
  for (auto& [decoder_index, job] : jobs) {
    decoding_pool_.start_job(decoder_index, std::move(job));
  }
  shards_.flush_messages();
  std::ranges::for_each(quarantines, log_quarantine);
  for (const auto& [robot_key, message] : image_refusals) {
    log_refusal(robot_key, message);
  }
}

void ChunkService::run_chunk_thread() {
  pthread_setname_np(pthread_self(), "chunk");
  shards_.get_cpu_meter().add_current_thread();
  Inbox inbox;
  while (true) {
    waiter_.wait_for_event();
    // A timeout needs the newest input.
    read_deferred_input(inbox);
    std::unique_lock lock(mutex_);
    if (is_stopping_) {
      return;
    }
    const BrainTime start_time = read_brain_clock();
    handle_deferred_input(inbox);
    finish_events(start_time);
    unlock_core(lock);
  }
}

void ChunkService::run_worker(std::size_t worker_index) {
  pthread_setname_np(pthread_self(), "worker");
  shards_.get_cpu_meter().add_current_thread();
  Worker& worker = workers_[worker_index];
  while (true) {
    const BrainTime start_time = read_brain_clock();
    Result<> result = worker.policy->warm_up();
    if (result) {
      result = compute_batches(worker_index, kWarmUpRetryDelay + (read_brain_clock() - start_time));
    } else {
      const std::lock_guard lock(mutex_);
      report_failure(read_brain_clock(), worker_index, result.error());
    }
    if (is_stopping_) {
      return;
    }
    if (worker.policy->is_outdated()) {
      log_event(LogLevel::kInfo, "model_loading",
                {{"worker_index", static_cast<std::int64_t>(worker_index)},
                 {"model_version", get_status().model_version}});
      continue;
    }
    log_event(LogLevel::kError, "policy_failed",
              {{"worker_index", static_cast<std::int64_t>(worker_index)},
               {"error", result.error().message}});
    std::unique_lock lock(worker.mutex);
    if (worker.wakeup.wait_for(lock, kWarmUpRetryDelay, [this] { return is_stopping_.load(); })) {
      return;
    }
  }
}

Result<std::optional<std::vector<PolicyInput>>> ChunkService::wait_for_batch(
    std::size_t worker_index) {
  Worker& worker = workers_[worker_index];
  while (true) {
    if (std::unique_lock lock(worker.mutex); worker.wakeup.wait_for(
            lock, kHealthCheckInterval, [&] { return worker.batch || is_stopping_; })) {
      return is_stopping_ ? std::nullopt : std::exchange(worker.batch, std::nullopt);
    }
    if (const Result<> health = worker.policy->check_health(); !health) {
      std::unique_lock lock(mutex_);
      const BrainTime now = read_brain_clock();
      worker.is_busy = false;
      if (worker.take_batch()) {
        core_.handle_batch_completion(now, worker_index, health.error());
      }
      report_failure(now, worker_index, health.error());
      finish_events(now);
      unlock_core(lock);
      return health.error();
    }
  }
}

Result<> ChunkService::compute_batches(std::size_t worker_index, Duration warm_up_time) {
  Worker& worker = workers_[worker_index];
  std::unique_lock lock(mutex_);
  if (worker.policy->is_outdated()) {
    return {};
  }
  core_.handle_worker_ready(read_brain_clock(), worker_index, warm_up_time);
  finish_events(read_brain_clock());
  unlock_core(lock);
  Inbox inbox;
  ReplyBuffer reply_buffer;
  Result<std::vector<PolicyChunk>> chunks = std::vector<PolicyChunk>();
  std::optional<std::vector<PolicyInput>> inputs;
  while (chunks && !is_stopping_) {
    if (!inputs) {
      auto batch = wait_for_batch(worker_index);
      RETURN_IF_ERROR(batch);
      inputs = *std::move(batch);
      continue;
    }
    BatchPlans* const plans = worker.plans;
    fill_inputs(plans, *inputs);
    const std::span<const InputFault> faults = compute_chunks(*worker.policy, *inputs, chunks);
    const BrainTime finish_time = read_brain_clock();
    core_.recycle_inputs(*std::move(inputs));
    read_deferred_input(inbox);
    if (plans != nullptr && chunks) {
      plans->stamp_chunks(read_brain_clock(), *chunks);
    }
    lock = mutex_.lock_with_priority();
    reply_buffer_ = &reply_buffer;
    const BrainTime start_time = read_brain_clock();
    handle_deferred_input(inbox);
    worker.is_busy = false;
    const BrainTime now = read_brain_clock();
    event_time_ = now;
    if (!chunks && worker.policy->was_terminated()) {
      core_.handle_worker_failure(now, worker_index);
    }
    core_.handle_batch_completion(now, worker_index, chunks,
                                  now - finish_time + std::exchange(worker.core_delay, 0ns),
                                  faults);
    finish_events(start_time);
    reply_buffer_ = nullptr;
    inputs = worker.take_batch();
    unlock_core(lock, [&] {
      reply_buffer.flush_messages(
          [&](const OutgoingMessage& message) { shards_.queue_message(message); });
      // The accelerator does not wait while the replies are sent.
      if (inputs && !inputs->empty() && inputs->front().decoded_tensors) {
        fill_inputs(worker.plans, *inputs);
        worker.policy->submit_batch(*inputs);
      }
    });
  }
  RETURN_IF_ERROR(chunks);
  return {};
}

void ChunkService::handle_deferred_input(Inbox& inbox) {
  read_time_ = read_brain_clock();
  if (!inbox.is_empty()) {
    core_.handle_inbox(read_time_, inbox);
    inbox.clear();
  }
}

void ChunkService::publish_shard_settings() {
  if (core_.get_shard_settings() != shard_settings_) {
    shards_.set_settings(shard_settings_ = core_.get_shard_settings());
  }
}

void ChunkService::deliver_ledger_responses() {
  LedgerResponses responses;
  {
    const std::lock_guard lock(response_mutex_);
    responses.swap(responses_);
  }
  for (const auto& [request_id, response] : responses) {
    core_.handle_ledger_response(read_brain_clock(), request_id, response);
  }
}

void ChunkService::finish_events(BrainTime start_time) {
  deliver_ledger_responses();
  BrainTime now = read_brain_clock();
  BrainTime deadline = core_.get_next_deadline();
  if (deadline <= now) {
    core_.handle_timeout(event_time_ = now);
    deadline = core_.get_next_deadline();
  }
  publish_shard_settings();
  if (!requests_.empty() && now >= next_submission_time_) {
    next_submission_time_ =
        capacity_meter_.is_rate_high() ? now + kHighRateSubmissionInterval : now;
    options_.submit_ledger_requests(std::exchange(requests_, {}));
  }
  now = read_brain_clock();
  if (capacity_meter_.record_busy_interval(start_time, now)) {
    update_capacity(now);
  }
  core_.set_driver_limits(
      {.capacity_hz = capacity_meter_.get_capacity_hz(),
       .read_delay = capacity_meter_.is_rate_high() ? ReadPacer::kHighRateReadDelay : 0ns,
       .probe_rate_hz = capacity_meter_.get_probe_rate_hz(),
       .spare_hz = capacity_meter_.get_spare_hz()});
  const bool are_reads_deferred =
      shards_.allow_deferral(std::ranges::all_of(workers_, &Worker::is_busy));
  read_time_ = are_reads_deferred && is_deferring_ ? read_time_ : now;
  set_deferring(are_reads_deferred || capacity_meter_.is_rate_high());
  deadline = is_deferring_ ? std::min(deadline, read_time_ + ReadPacer::kMaxDeferral) : deadline;
  deadline = requests_.empty() ? deadline : std::min(deadline, next_submission_time_);
  // At a high rate, an early wake-up costs less than moving the timer after each event.
  if (!capacity_meter_.is_rate_high() || deadline < waiter_.get_deadline() ||
      waiter_.get_deadline() <= now) {
    waiter_.set_deadline(now, deadline);
  }
}

void ChunkService::update_capacity(BrainTime now) {
  PacketCounts counts = core_.get_packet_counts();
  shards_.add_discard_counts(counts);
  double busy_core_count = 0;
  // Reading the clocks costs more than an ordinary brain should pay.
  if (capacity_meter_.is_rate_high()) {
    const Duration start_cpu_time = std::exchange(
        cpu_time_, shards_.get_cpu_meter().read_total_time() - mutex_.get_total_spin_time());
    busy_core_count = to_seconds(cpu_time_ - start_cpu_time) /
                      to_seconds(now - std::exchange(cpu_sample_time_, now));
  }
  capacity_meter_.finish_window(
      now, counts,
      std::max(shards_.get_utilization(), busy_core_count / static_cast<double>(core_count_)));
}

void ChunkService::set_deferring(bool is_deferring) {
  if (is_deferring == is_deferring_) {
    return;
  }
  const std::lock_guard lock(response_mutex_);
  is_deferring_ = is_deferring;
  if (!is_deferring && !responses_.empty()) {
    waiter_.wake_thread();
  }
}

}  // namespace fleetbrain
