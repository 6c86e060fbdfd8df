#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <thread>
#include <vector>

#include "brain/brain_core.h"
#include "brain/transport/packet_capacity_meter.h"
#include "config/key_revocations.h"
#include "server/decoding_pool.h"
#include "server/priority_mutex.h"
#include "server/replaceable_policy.h"
#include "server/reply_buffer.h"
#include "server/shard_service.h"

namespace fleetbrain {

// Each with its request id.
using LedgerRequests = std::vector<std::pair<std::uint64_t, proto::LedgerRequest>>;

struct ChunkServiceOptions {
  std::shared_ptr<const ClusterConfig> config;
  BrainId brain_id;
  ClusterSecrets cluster_secrets;
  std::unique_ptr<DatagramSocket> socket;
  std::vector<std::unique_ptr<ReplaceablePolicy>> policies;  // One per worker.
  // Called on any of the service's threads, with its lock held. It must not block.
  std::function<void(LedgerRequests requests)> submit_ledger_requests;
  std::vector<MinKeyGeneration> min_key_generations;  // Apply until a site's leader answers.
  DecodingLimits decoding_limits;
};

// Drives a BrainCore. One mutex guards it, which each thread takes for its own events: those of the
// ShardService for the messages that they have opened, a worker's for its results, a decoder's for
// its images, and the chunk thread for deadlines. Packets and images are handled without the mutex.
// While the ShardService defers its reads, the next worker to finish does them. All methods are
// thread-safe.
class ChunkService final : private BrainEnvironment {
 public:
  explicit ChunkService(ChunkServiceOptions options);
  // Cancels the policies and joins the threads.
  ~ChunkService() override;

  // Never waits for the core's mutex.
  void post_ledger_response(std::uint64_t request_id, proto::LedgerResponse response);
  void update_config(const std::shared_ptr<const ClusterConfig>& config);
  void set_draining(bool is_draining);
  [[nodiscard]] BrainStatus get_status();

 private:
  struct Worker {
    std::unique_ptr<ReplaceablePolicy> policy;
    std::mutex mutex;  // Guards `batch`, and follows the core's.
    std::condition_variable wakeup;
    std::optional<std::vector<PolicyInput>> batch;
    // Of its batches. It has no requests during a calibration.
    std::atomic<BatchPlans*> plans = nullptr;
    // These require the core's mutex.
    bool is_busy = false;
    BrainTime start_time;   // Of its batch, for the core.
    Duration core_delay{};  // For which the core's further work has delayed that batch.
    std::thread thread;

    std::optional<std::vector<PolicyInput>> take_batch() {
      const std::lock_guard lock(mutex);
      return std::exchange(batch, std::nullopt);
    }
  };
  using LedgerResponses = std::vector<std::pair<std::uint64_t, proto::LedgerResponse>>;

  void send_message(BrainTime /*now*/, const OutgoingMessage& message) override {
    if (reply_buffer_ != nullptr) {
      reply_buffer_->add_message(message);
    } else {
      shards_.queue_message(message);
    }
  }
  bool take_chunk(const OutgoingMessage& header, proto::DownlinkMessage& chunk,
                  std::uint32_t copy_count) override {
    if (reply_buffer_ != nullptr) {
      reply_buffer_->add_chunk(header, chunk, copy_count);
    }
    return reply_buffer_ != nullptr;
  }
  bool take_plans(std::size_t worker_index, BatchPlans& plans) override {
    workers_.at(worker_index).plans = &plans;
    return true;
  }
  void start_batch(std::size_t worker_index, std::vector<PolicyInput> inputs) override;
  [[nodiscard]] Result<std::size_t> count_decoded_bytes(
      std::span<const Tensor> tensors) const override {
    return ObservationDecoder::count_decoded_bytes(tensors);
  }
  void start_decoding(std::size_t decoder_index, DecodingJob&& job) override {
    decoding_jobs_.emplace_back(decoder_index, std::move(job));
  }
  void predict_batch(std::size_t worker_index, std::span<const SharedTensors> tensors) override {
    workers_.at(worker_index).policy->predict_batch(tensors, /*is_final=*/false);
  }
  void observe_refused_images(RobotKey robot_key, const Error& error) override {
    image_refusals_.emplace_back(robot_key, error.message);
  }
  void submit_ledger_request(std::uint64_t request_id, proto::LedgerRequest request) override;
  void load_model(const std::string& version) override;
  void observe_quarantine(const QuarantineEvent& event) override { quarantines_.push_back(event); }

  void run_chunk_thread();
  void run_worker(std::size_t worker_index);
  // Returns when the policy fails or the service stops.
  Result<> compute_batches(std::size_t worker_index, Duration warm_up_time);
  // Returns std::nullopt when the service stops. Fails if the idle policy does.
  Result<std::optional<std::vector<PolicyInput>>> wait_for_batch(std::size_t worker_index);
  void read_deferred_input(Inbox& inbox);
  // Returns the time for which it has held the mutex.
  Duration handle_inbox(Inbox& inbox);
  void handle_decoding_completion(std::size_t decoder_index, Result<SharedTensors> tensors,
                                  Duration wakeup_delay);
  void set_dscp(int dscp);
  // Releases `lock`, wakes the workers that have new batches, and calls `action`. Then does what
  // the core has left for after that: it wakes the decoders that have new jobs, sends the messages,
  // and writes the log.
  void unlock_core(std::unique_lock<PriorityMutex>& lock, const std::function<void()>& action = {});

  // These require `mutex_`.
  void handle_deferred_input(Inbox& inbox);
  void deliver_ledger_responses();
  // For a worker without a batch.
  void report_failure(BrainTime now, std::size_t worker_index, const Error& error);
  void publish_shard_settings();
  void update_capacity(BrainTime now);
  // Runs due timeouts, submits the ledger requests, and sets the timer. The
  // calling thread has held the mutex since `start_time`.
  void finish_events(BrainTime start_time);
  void set_deferring(bool is_deferring);

  ChunkServiceOptions options_;
  std::size_t core_count_;
  ShardService shards_;
  // Workers have priority, so that new requests do not displace the answers to earlier ones.
  PriorityMutex mutex_;
  std::atomic<bool> is_stopping_ = false;
  std::deque<Worker> workers_;
  PacketCapacityMeter capacity_meter_;
  BrainTime cpu_sample_time_;
  Duration cpu_time_{};   // Of the shards and the workers, at that time.
  EventWaiter waiter_;    // Of the chunk thread.
  BrainTime event_time_;  // Of the newest call to the core that can start a batch.
  BrainTime read_time_;   // Of the deferred input.
  std::shared_ptr<const ShardSettings> shard_settings_;
  LedgerRequests requests_;  // Submitted together, so that the ledger thread wakes once.
  BrainTime next_submission_time_;
  std::vector<QuarantineEvent> quarantines_;                        // Until unlock_core.
  std::vector<std::pair<RobotKey, std::string>> image_refusals_;    // The same.
  std::vector<Worker*> started_workers_;                            // The same.
  std::vector<std::pair<std::size_t, DecodingJob>> decoding_jobs_;  // The same.
  ReplyBuffer* reply_buffer_ = nullptr;  // Of the worker that holds the mutex after its batch.
  BrainCore core_;

  std::mutex response_mutex_;
  LedgerResponses responses_;
  // Responses wait for the next event. Written with both mutexes held.
  bool is_deferring_ = false;

  DecodingPool decoding_pool_;
  std::thread chunk_thread_;
};

}  // namespace fleetbrain
