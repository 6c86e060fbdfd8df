#pragma once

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
#include "brain/transport/read_pacer.h"
#include "config/key_revocations.h"
#include "server/bulk_service.h"
#include "server/decoding_pool.h"
#include "support/net/datagram_socket.h"
#include "support/net/timer_descriptor.h"

namespace fleetbrain {

// Each with its request id.
using LedgerRequests = std::vector<std::pair<std::uint64_t, proto::LedgerRequest>>;

struct ChunkServiceOptions {
  std::shared_ptr<const ClusterConfig> config;
  BrainId brain_id;
  ClusterSecrets cluster_secrets;
  std::unique_ptr<DatagramSocket> socket;
  std::vector<std::unique_ptr<Policy>> policies;  // One per worker.
  // Called on any of the service's threads, with its lock held. It must not block.
  std::function<void(LedgerRequests requests)> submit_ledger_requests;
  std::vector<MinKeyGeneration> min_key_generations;  // Apply until a site's leader answers.
  DecodingLimits decoding_limits;
};

// Drives a BrainCore with a chunk thread, which waits for packets and deadlines, and one thread per
// worker. One mutex guards the core. A worker takes it to send its own results and to fetch its
// next batch, which saves two thread switches per batch. All methods are thread-safe.
//
// A ReadPacer decides when requests and ledger responses are read. Probes arrive on a socket of
// their own, which wakes the chunk thread at once unless the packet rate is high. A BulkService
// opens and reassembles large requests without the mutex, and a DecodingPool decodes their images.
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
    std::unique_ptr<Policy> policy;
    std::condition_variable wakeup;
    std::optional<std::vector<PolicyInput>> batch;
    bool is_busy = false;
    std::thread thread;
  };
  struct DrainResult {
    std::size_t packet_count = 0;
    bool is_empty = false;
  };
  using LedgerResponses = std::vector<std::pair<std::uint64_t, proto::LedgerResponse>>;

  void send_datagram(const Endpoint& destination, std::string_view packet) override;
  [[nodiscard]] bool is_blocked() const override { return options_.socket->is_blocked(); }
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
  void observe_quarantine(const QuarantineEvent& event) override { quarantines_.push_back(event); }

  void run_chunk_thread();
  void run_worker(std::size_t worker_index);
  // Returns when the policy fails or the service stops.
  Result<> compute_batches(std::size_t worker_index, Duration warm_up_time);
  // Returns when the worker has a batch or the service stops. Fails if the idle policy does.
  Result<> wait_for_batch(std::size_t worker_index, std::unique_lock<std::mutex>& lock);
  void wake_chunk_thread();
  void handle_bulk_output(const BulkOutput& output);
  void handle_decoding_completion(std::size_t decoder_index, Result<SharedTensors> tensors,
                                  Duration wakeup_delay);
  void set_dscp(int dscp);
  // Releases `lock`, and then wakes the decoders that have new jobs.
  void unlock_core(std::unique_lock<std::mutex>& lock);
  // Releases `lock` while it logs, because logging can block.
  void log_pending_events(std::unique_lock<std::mutex>& lock);

  // These require `mutex_`.
  void receive_input(bool includes_deferrable);
  // Discards the packets older than `age_limit`, and does not count them.
  DrainResult receive_datagrams(DatagramSocket& socket, std::size_t packet_limit,
                                Duration age_limit);
  void deliver_ledger_responses();
  // Runs due timeouts, sends the queued packets and ledger requests, and sets the timer. The
  // calling thread has held the mutex since `start_time`.
  void finish_events(BrainTime start_time);
  void set_deferring(bool is_deferring);

  ChunkServiceOptions options_;
  std::unique_ptr<DatagramSocket> deferrable_socket_;  // nullptr if the kernel cannot steer.
  std::mutex mutex_;
  bool is_stopping_ = false;
  std::deque<Worker> workers_;
  ReadPacer pacer_;
  PacketCapacityMeter capacity_meter_;
  bool is_deferring_urgent_ = false;
  TimerDescriptor timer_;
  LedgerRequests requests_;  // Submitted together, so that the ledger thread wakes once.
  BrainTime next_submission_time_;
  std::vector<QuarantineEvent> quarantines_;                        // Not logged yet.
  std::vector<std::pair<RobotKey, std::string>> image_refusals_;    // The same.
  std::vector<std::pair<std::size_t, DecodingJob>> decoding_jobs_;  // Until unlock_core.
  BrainCore core_;

  std::mutex response_mutex_;
  LedgerResponses responses_;
  bool is_deferring_ = false;  // Written with both mutexes held.

  FileDescriptor wakeup_descriptor_;
  FileDescriptor epoll_descriptor_;
  DecodingPool decoding_pool_;
  std::thread chunk_thread_;
  std::unique_ptr<BulkService> bulk_service_;  // nullptr if the kernel cannot steer.
};

}  // namespace fleetbrain
