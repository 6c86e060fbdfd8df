#pragma once

#include "brain/scheduler/cost_model.h"

namespace fleetbrain {

// The cost of a policy's slow stage, which refreshes the caches of some robots of a batch. The
// brain's CostModel describes a batch with the mean number of refreshes, so that the capacity
// includes both stages. This class gives the difference for a particular batch.
class RefreshModel {
 public:
  // Of the requests at the nominal rate, the fraction that refreshes. 0 without a slow stage.
  void set_nominal_fraction(double fraction) { nominal_fraction_ = fraction; }
  [[nodiscard]] bool is_enabled() const { return nominal_fraction_ > 0; }
  // A calibration always refreshes, so only its time is a sample.
  void record_batch(std::size_t batch_size, std::size_t refresh_count, Duration refresh_time,
                    bool is_calibration);

  // The refreshes of a batch, unless more cannot wait. It spreads those that are due together.
  [[nodiscard]] std::size_t get_quota(std::size_t batch_size) const;
  // Negative for a batch with fewer refreshes than the mean.
  [[nodiscard]] Duration predict_extra_time(std::size_t batch_size,
                                            std::size_t refresh_count) const;

 private:
  [[nodiscard]] double get_fraction() const {
    return std::max(nominal_fraction_, measured_fraction_);
  }
  [[nodiscard]] Duration predict_time(std::size_t refresh_count) const {
    return refresh_count > 0 ? cost_model_.predict_time(refresh_count) : 0ns;
  }

  CostModel cost_model_;
  double nominal_fraction_ = 0;
  double measured_fraction_ = 0;  // Lower request rates and new caches raise it.
};

}  // namespace fleetbrain
