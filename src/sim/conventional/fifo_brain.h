#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "sim/conventional/model_context.h"

namespace fleetbrain::sim::conventional {

// Answers every request that it queues, in arrival order, with batches as large as the queue
// allows.
class FifoBrain {
 public:
  FifoBrain(ModelContext& context, std::uint32_t brain);

  void handle_request(const Request& request);
  // A killed brain loses its queue. A paused one keeps it, and keeps queueing.
  void set_killed(bool is_killed);
  void set_paused(bool is_paused);
  void set_batch_time_factor(double factor);

  [[nodiscard]] bool is_killed() const { return is_killed_; }
  // As the lease service sees it: false once the brain has been silent for the lease timeout.
  [[nodiscard]] bool is_registered() const;

 private:
  struct Job {
    Request request;
    std::uint32_t slot_count = 1;  // Not yet in a batch.
  };

  void update_silence();
  void start_batches();
  void finish_batch(const std::vector<Request>& requests);

  ModelContext& context_;
  Random random_;
  SimulatedPolicyConfig batch_delay_;
  std::deque<Job> queue_;
  std::uint32_t busy_worker_count_ = 0;
  std::uint64_t kill_count_ = 0;
  bool is_killed_ = false;
  bool is_paused_ = false;
  std::optional<Duration> silence_start_;
  std::vector<std::vector<Request>> paused_batches_;  // Finished during the pause.
};

}  // namespace fleetbrain::sim::conventional
