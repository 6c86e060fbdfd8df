#pragma once

#include <string>

#include "brain/brain_timings.h"
#include "brain/request_context.h"

namespace fleetbrain {

// Accounts for the time of a brain's chunks and workers. It informs operators and decides nothing.
class TimingMeter {
 public:
  explicit TimingMeter(std::size_t worker_count);

  // A change restarts the totals, so that they describe one version.
  void set_model_version(const std::string& model_version);
  [[nodiscard]] std::uint32_t get_model_version_hash() const { return model_version_hash_; }
  // Adds the parts that the robot has measured.
  void record_request(SiteId site_id, const proto::ChunkRequest& request);
  void record_batch_start(BrainTime now, std::size_t worker_index, std::size_t batch_size);
  // Sets the queue_time and the model_time of `requests`.
  void record_batch_end(BrainTime now, std::size_t worker_index,
                        std::vector<RequestContext>& requests);
  // Call it once for each chunk of the policy.
  void record_chunk(const RequestContext& request);
  void fill_chunk(const RequestContext& request, proto::Chunk& chunk) const;

  [[nodiscard]] BrainTimings get_timings(BrainTime now) const;

 private:
  [[nodiscard]] double compute_busy_fraction(BrainTime now) const;
  void update_busy_fraction(BrainTime now);

  BrainTimings timings_;
  BrainTime update_time_;                              // Of timings_.busy_fraction.
  std::vector<std::optional<BrainTime>> start_times_;  // Of each worker's batch.
  std::string model_version_;
  std::uint32_t model_version_hash_ = 0;
};

}  // namespace fleetbrain
