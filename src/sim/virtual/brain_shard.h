#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "brain/brain_core.h"
#include "policy/simulated/simulated_batch.h"
#include "policy/simulated/simulated_caches.h"
#include "sim/history/events.h"
#include "sim/virtual/packet_thread.h"
#include "sim/virtual/virtual_context.h"

namespace fleetbrain::sim {

// The chunk service of one machine: a BrainCore, its socket, decoders and accelerators. All
// methods but run_window are called between windows.
class BrainShard final : private BrainEnvironment, private DatagramSink {
 public:
  BrainShard(VirtualContext& context, std::uint32_t machine);

  void run_window();

  void start_process(Duration now, std::uint32_t start_count, const BrainClock& clock,
                     const std::shared_ptr<const ClusterConfig>& config);
  void stop_process();
  void set_paused(Duration now, bool is_paused);
  // The factor is a speed, so it also applies to the remainder of the running batches.
  void set_batch_time_factor(Duration now, double factor);
  // Both require a process.
  void start_draining(Duration now);
  [[nodiscard]] BrainStatus get_status(Duration now) const;

  std::vector<PictureEvent> take_picture_events() { return std::exchange(picture_events_, {}); }
  [[nodiscard]] const std::vector<WorkerFailureEvent>& get_worker_failures() const {
    return worker_failures_;
  }

 private:
  struct DeferredEvent {
    Duration arrival_time;
    BrainEvent event;
  };

  void send_datagram(const Endpoint& destination, std::string_view packet) override;
  void send_message(BrainTime now, const OutgoingMessage& message) override {
    packet_thread_->get_shard().send_message(now, message);
  }
  void start_batch(std::size_t worker_index, std::vector<PolicyInput> inputs) override;
  // The unit is one request.
  [[nodiscard]] Result<std::size_t> count_decoded_bytes(
      std::span<const Tensor> /*tensors*/) const override {
    return std::size_t{1};
  }
  void start_decoding(std::size_t decoder_index, DecodingJob&& job) override;
  void submit_ledger_request(std::uint64_t request_id, proto::LedgerRequest request) override;
  void load_model(const std::string& version) override;

  void finish_decoding(std::size_t decoder_index);
  void finish_batch(std::size_t worker_index);
  // Does nothing unless the worker's newest batch has failed.
  void set_failure_end(std::size_t worker_index, Duration batch_end_time);
  void prefetch_packets(Duration window_end);
  void schedule_completion(std::size_t worker_index, Duration delay);
  void schedule_restart(std::size_t worker_index, Duration delay);
  void receive_event(BrainEvent event);
  void handle_event(Duration arrival_time, const BrainEvent& event);
  [[nodiscard]] SecretKey derive_random_seed(std::string_view purpose) const;
  void update_deadline();

  VirtualContext& context_;
  std::uint32_t machine_;
  EventQueue<BrainEvent>& queue_;
  Duration deadline_ = Duration::max();
  Duration packet_deadline_ = Duration::max();
  Duration now_{};
  std::uint64_t next_serial_ = 0;
  Random random_;
  std::shared_ptr<const ClusterConfig> config_;
  SimulatedPolicyConfig batch_delay_;
  double batch_time_factor_ = 1;
  BrainClock clock_;
  std::uint32_t start_count_ = 0;
  std::optional<BrainCore> core_;
  std::optional<PacketThread> packet_thread_;  // With core_.
  std::vector<Result<std::vector<PolicyChunk>>> worker_results_;
  std::vector<SimulatedBatch> worker_batches_;
  std::vector<SimulatedCaches> worker_caches_;
  std::vector<DecodingJob> decoding_jobs_;  // By decoder.
  std::vector<PictureEvent> picture_events_;
  std::vector<Duration> effect_delays_;  // Of those batches. No batch time factor applies to them.
  // Per worker, of the one completion event that counts; Duration::max() while it is idle.
  std::vector<Duration> completion_times_;
  std::vector<Duration> ready_times_;  // Likewise, of the end of a warm-up.
  Result<std::vector<PolicyChunk>> finished_result_ = std::vector<PolicyChunk>{};
  std::vector<WorkerFailureEvent> worker_failures_;
  std::vector<std::size_t> failure_indices_;  // Per worker, of its newest failure.
  bool is_paused_ = false;
  std::vector<DeferredEvent> deferred_events_;
  std::size_t socket_bytes_ = 0;
};

}  // namespace fleetbrain::sim
