#include "server/chunk_service.h"

#include <pthread.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>

#include <ranges>

#include "server/packet_steering.h"
#include "server/policy_factory.h"
#include "server/required_thread.h"
#include "support/common/check.h"
#include "support/logging/log.h"

namespace fleetbrain {
namespace {

constexpr Duration kWarmUpRetryDelay = 200ms;
constexpr Duration kHealthCheckInterval = 100ms;
// Ends a drain of the socket, so that a flood of packets cannot starve timeouts and workers.
constexpr Duration kMaxDrainDuration = 10ms;
// Between two wake-ups of the ledger thread, which can be on the same core.
constexpr Duration kHighRateSubmissionInterval = 16ms;
// After EAGAIN. A default send buffer drains in 2 ms at 1 Gbit/s.
constexpr Duration kSendRetryInterval = 1ms;

void set_epoll_events(const FileDescriptor& epoll_descriptor, int operation, int descriptor,
                      std::uint32_t events) {
  epoll_event event{.events = events};
  CHECK(epoll_ctl(epoll_descriptor.get(), operation, descriptor, &event) == 0);
}

// A socket in an epoll set runs a callback for each packet, sent or received, even with no events.
void set_polling(const FileDescriptor& epoll_descriptor, const DatagramSocket& socket,
                 bool is_polling) {
  set_epoll_events(epoll_descriptor, is_polling ? EPOLL_CTL_ADD : EPOLL_CTL_DEL,
                   socket.get_descriptor(), EPOLLIN);
}

void log_refusal(RobotKey robot_key, const std::string& message) {
  log_event(LogLevel::kWarning, "policy_refused_request",
            {{"site_id", get_site_id(robot_key).value},
             {"robot_id", get_robot_id(robot_key).value},
             {"error", message}});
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
      workers_(options_.policies.size()),
      pacer_(options_.config->policy.max_batch),
      core_(read_brain_clock(), options_.config, options_.brain_id, options_.cluster_secrets,
            generate_secret_key(), *this),
      wakeup_descriptor_(eventfd(1, EFD_NONBLOCK | EFD_CLOEXEC)),
      epoll_descriptor_(epoll_create1(EPOLL_CLOEXEC)),
      decoding_pool_(options_.decoding_limits, workers_.size(),
                     std::bind_front(&ChunkService::handle_decoding_completion, this)) {
  // The threads wait for the end of the construction.
  const std::lock_guard lock(mutex_);
  core_.set_decoding_limits(options_.decoding_limits);
  for (const MinKeyGeneration& generation : options_.min_key_generations) {
    core_.restore_revocation(generation.site_id, generation.robot_id, generation.value);
  }
  if (auto sockets = steer_packets(*options_.socket, choose_bulk_shard_count())) {
    deferrable_socket_ = std::move(sockets->deferrable_socket);
    set_polling(epoll_descriptor_, *deferrable_socket_, true);
    bulk_service_ =
        std::make_unique<BulkService>(std::move(sockets->bulk_sockets), options_.cluster_secrets,
                                      std::bind_front(&ChunkService::handle_bulk_output, this));
  } else {
    log_event(LogLevel::kWarning, "packet_steering_failed", {{"error", sockets.error().message}});
  }
  set_dscp(options_.config->control.dscp);
  set_polling(epoll_descriptor_, *options_.socket, true);
  // These are edge-triggered, so they need no read call.
  for (const int descriptor : {timer_.get_descriptor(), wakeup_descriptor_.get()}) {
    set_epoll_events(epoll_descriptor_, EPOLL_CTL_ADD, descriptor, EPOLLIN | EPOLLET);
  }
  for (std::size_t index = 0; index < workers_.size(); ++index) {
    workers_[index].policy = std::move(options_.policies[index]);
    workers_[index].thread = start_required_thread([this, index] { run_worker(index); });
  }
  chunk_thread_ = start_required_thread([this] { run_chunk_thread(); });
}

ChunkService::~ChunkService() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  wake_chunk_thread();
  chunk_thread_.join();
  bulk_service_.reset();
  for (Worker& worker : workers_) {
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
    wake_chunk_thread();
  }
}

void ChunkService::update_config(const std::shared_ptr<const ClusterConfig>& config) {
  const std::lock_guard lock(mutex_);
  for (Worker& worker : workers_) {
    update_policy(*worker.policy, *config);
  }
  set_dscp(config->control.dscp);
  pacer_.set_max_batch_size(config->policy.max_batch);
  core_.update_config(read_brain_clock(), config);
  wake_chunk_thread();
}

void ChunkService::set_draining(bool is_draining) {
  const std::lock_guard lock(mutex_);
  core_.set_draining(read_brain_clock(), is_draining);
  wake_chunk_thread();
}

BrainStatus ChunkService::get_status() {
  const std::lock_guard lock(mutex_);
  return core_.get_status(read_brain_clock());
}

void ChunkService::send_datagram(const Endpoint& destination, std::string_view packet) {
  options_.socket->send_datagram(destination, packet);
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
  worker.batch = std::move(inputs);
  worker.is_busy = true;
  worker.wakeup.notify_one();
}

void ChunkService::submit_ledger_request(std::uint64_t request_id, proto::LedgerRequest request) {
  requests_.emplace_back(request_id, std::move(request));
}

void ChunkService::wake_chunk_thread() { eventfd_write(wakeup_descriptor_.get(), 1); }

void ChunkService::set_dscp(int dscp) {
  Result<> result = set_socket_dscp(options_.socket->get_descriptor(), dscp);
  if (result && bulk_service_) {
    result = bulk_service_->set_dscp(dscp);
  }
  if (!result) {
    log_event(LogLevel::kWarning, "dscp_failed", {{"error", result.error().message}});
  }
}

void ChunkService::handle_bulk_output(const BulkOutput& output) {
  std::unique_lock lock(mutex_);
  if (is_stopping_) {
    return;
  }
  const BrainTime now = read_brain_clock();
  for (const ReceivedDatagram& datagram : output.non_bulk_datagrams) {
    options_.socket->copy_local_address(output.socket, datagram.source);
    core_.handle_datagram(now, datagram.arrival_time, datagram.source, datagram.packet);
  }
  for (const BulkMessage& message : output.receiver.get_messages()) {
    options_.socket->copy_local_address(output.socket, message.source);
  }
  core_.handle_bulk_output(now, output.shard_index, output.receiver);
  finish_events(now);
  unlock_core(lock);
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

void ChunkService::unlock_core(std::unique_lock<std::mutex>& lock) {
  auto jobs = std::exchange(decoding_jobs_, {});
  lock.unlock();
  for (auto& [decoder_index, job] : jobs) {
    decoding_pool_.start_job(decoder_index, std::move(job));
  }
}

void ChunkService::log_pending_events(std::unique_lock<std::mutex>& lock) {
  if (quarantines_.empty() && image_refusals_.empty()) {
    return;
  }
  const auto quarantines = std::exchange(quarantines_, {});
  const auto image_refusals = std::exchange(image_refusals_, {});
  unlock_core(lock);
  std::ranges::for_each(quarantines, log_quarantine);
  for (const auto& [robot_key, message] : image_refusals) {
    log_refusal(robot_key, message);
  }
  lock.lock();
}

void ChunkService::run_chunk_thread() {
  pthread_setname_np(pthread_self(), "chunk");
  while (true) {
    std::array<epoll_event, 4> events{};
    epoll_wait(epoll_descriptor_.get(), events.data(), events.size(), -1);
    std::unique_lock lock(mutex_);
    if (is_stopping_) {
      return;
    }
    const BrainTime start_time = read_brain_clock();
    // A timeout needs the newest input, and so does an idle worker.
    receive_input(!is_deferring_ || start_time >= timer_.get_deadline());
    finish_events(start_time);
    unlock_core(lock);
  }
}

void ChunkService::run_worker(std::size_t worker_index) {
  pthread_setname_np(pthread_self(), "worker");
  Worker& worker = workers_[worker_index];
  while (true) {
    const BrainTime start_time = read_brain_clock();
    Result<> result = worker.policy->warm_up();
    if (result) {
      result = compute_batches(worker_index, kWarmUpRetryDelay + (read_brain_clock() - start_time));
    } else {
      const std::lock_guard lock(mutex_);
      core_.handle_worker_failure(read_brain_clock(), worker_index);
    }
    std::unique_lock lock(mutex_);
    if (is_stopping_) {
      return;
    }
    unlock_core(lock);
    log_event(LogLevel::kError, "policy_failed",
              {{"worker_index", static_cast<std::int64_t>(worker_index)},
               {"error", result.error().message}});
    lock.lock();
    log_pending_events(lock);
    if (worker.wakeup.wait_for(lock, kWarmUpRetryDelay, [this] { return is_stopping_; })) {
      return;
    }
  }
}

Result<> ChunkService::wait_for_batch(std::size_t worker_index,
                                      std::unique_lock<std::mutex>& lock) {
  Worker& worker = workers_[worker_index];
  if (!decoding_jobs_.empty() && !worker.batch) {
    unlock_core(lock);
    lock.lock();
  }
  while (!worker.wakeup.wait_for(lock, kHealthCheckInterval,
                                 [&] { return worker.batch || is_stopping_; })) {
    lock.unlock();
    Result<> health = worker.policy->check_health();
    lock.lock();
    log_pending_events(lock);
    if (!health) {
      const BrainTime now = read_brain_clock();
      worker.is_busy = false;
      if (std::exchange(worker.batch, std::nullopt)) {
        core_.handle_batch_completion(now, worker_index, health.error());
      }
      core_.handle_worker_failure(now, worker_index);
      finish_events(now);
      return health;
    }
  }
  return {};
}

Result<> ChunkService::compute_batches(std::size_t worker_index, Duration warm_up_time) {
  Worker& worker = workers_[worker_index];
  std::unique_lock lock(mutex_);
  core_.handle_worker_ready(read_brain_clock(), worker_index, warm_up_time);
  finish_events(read_brain_clock());
  Result<std::vector<PolicyChunk>> chunks = std::vector<PolicyChunk>();
  while (true) {
    RETURN_IF_ERROR(wait_for_batch(worker_index, lock));
    if (is_stopping_) {
      return {};
    }
    std::vector<PolicyInput> inputs = *std::exchange(worker.batch, std::nullopt);
    unlock_core(lock);
    const std::span<const InputFault> faults = compute_chunks(*worker.policy, inputs, chunks);
    const BrainTime finish_time = read_brain_clock();
    lock.lock();
    BrainTime start_time = read_brain_clock();
    core_.recycle_inputs(std::move(inputs));
    if (pacer_.should_read_after_batch(finish_time)) {
      receive_input(/*includes_deferrable=*/true);
    }
    worker.is_busy = false;
    const BrainTime now = read_brain_clock();
    if (!chunks && worker.policy->was_terminated()) {
      core_.handle_worker_failure(now, worker_index);
    }
    core_.handle_batch_completion(now, worker_index, chunks, now - finish_time, faults);
    // The accelerator does not wait while the replies are sent. Only this thread resets the batch.
    if (worker.batch && !worker.batch->empty() && worker.batch->front().decoded_tensors) {
      const BrainTime unlock_time = read_brain_clock();
      unlock_core(lock);
      worker.policy->submit_batch(*worker.batch);
      lock.lock();
      start_time += read_brain_clock() - unlock_time;
    }
    finish_events(start_time);
    log_pending_events(lock);
    RETURN_IF_ERROR(chunks);
  }
}

void ChunkService::receive_input(bool includes_deferrable) {
  const ReadLimits limits = pacer_.get_limits(read_brain_clock());
  receive_datagrams(*options_.socket, limits.urgent_packet_count, limits.age);
  if (!includes_deferrable) {
    return;
  }
  if (deferrable_socket_) {
    const DrainResult result =
        receive_datagrams(*deferrable_socket_, limits.deferrable_packet_count, limits.age);
    pacer_.record_read(read_brain_clock(), result.packet_count, result.is_empty);
  }
  deliver_ledger_responses();
}

ChunkService::DrainResult ChunkService::receive_datagrams(DatagramSocket& socket,
                                                          std::size_t packet_limit,
                                                          Duration age_limit) {
  const BrainTime end_time = read_brain_clock() + kMaxDrainDuration;
  for (DrainResult result;;) {
    const auto datagrams = socket.receive_batch();
    const BrainTime now = read_brain_clock();
    auto fresh_datagrams = std::views::filter(datagrams, [&](const ReceivedDatagram& datagram) {
      return now - datagram.arrival_time <= age_limit;
    });
    for (const ReceivedDatagram& datagram : fresh_datagrams) {
      core_.prefetch_sender(datagram.packet);
    }
    for (const ReceivedDatagram& datagram : fresh_datagrams) {
      core_.handle_datagram(now, datagram.arrival_time, datagram.source, datagram.packet);
      ++result.packet_count;
    }
    result.is_empty = datagrams.size() < DatagramSocket::kBatchSize;
    if (result.is_empty || result.packet_count >= packet_limit || now >= end_time) {
      return result;
    }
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
  BrainTime now = read_brain_clock();
  BrainTime deadline = core_.get_next_deadline();
  if (deadline <= now) {
    core_.handle_timeout(now);
    deadline = core_.get_next_deadline();
  }
  options_.socket->flush_batch();
  if (!requests_.empty() && now >= next_submission_time_) {
    next_submission_time_ =
        capacity_meter_.is_rate_high() ? now + kHighRateSubmissionInterval : now;
    options_.submit_ledger_requests(std::exchange(requests_, {}));
  }
  now = read_brain_clock();
  const BrainCounters& counters = core_.get_counters();
  capacity_meter_.record_busy_interval(start_time, now, counters.request_count,
                                       counters.probe_count);
  core_.set_driver_limits({capacity_meter_.get_capacity_hz(),
                           capacity_meter_.is_rate_high() ? ReadPacer::kHighRateReadDelay : 0ns,
                           capacity_meter_.get_probe_rate_hz()});
  const std::optional<BrainTime> read_time =
      pacer_.get_next_read_time(now, std::ranges::all_of(workers_, &Worker::is_busy));
  set_deferring(deferrable_socket_ && read_time);
  if (const bool is_rate_high = is_deferring_ && pacer_.is_rate_high(now);
      is_rate_high != std::exchange(is_deferring_urgent_, is_rate_high)) {
    set_polling(epoll_descriptor_, *options_.socket, !is_rate_high);
  }
  deadline = is_deferring_ ? std::min(deadline, *read_time) : deadline;
  deadline = requests_.empty() ? deadline : std::min(deadline, next_submission_time_);
  deadline = is_blocked() ? std::min(deadline, now + kSendRetryInterval) : deadline;
  // An expired edge-triggered timer does not fire again until it is set.
  if (deadline != timer_.get_deadline() || deadline <= now) {
    timer_.set_deadline(now, deadline);
  }
}

void ChunkService::set_deferring(bool is_deferring) {
  if (is_deferring == is_deferring_) {
    return;
  }
  set_polling(epoll_descriptor_, *deferrable_socket_, !is_deferring);
  const std::lock_guard lock(response_mutex_);
  is_deferring_ = is_deferring;
  if (!is_deferring && !responses_.empty()) {
    wake_chunk_thread();
  }
}

}  // namespace fleetbrain
