#include "brain/scheduler/refresh_model.h"

#include <cmath>

namespace fleetbrain {
namespace {

// The number of requests that the measured fraction remembers.
constexpr double kRefreshSampleCount = 1000;

}  // namespace

void RefreshModel::record_batch(std::size_t batch_size, std::size_t refresh_count,
                                Duration refresh_time, bool is_calibration) {
  if (refresh_count > 0) {
    cost_model_.record_batch(refresh_count, refresh_time);
  }
  if (!is_calibration) {
    const auto size = static_cast<double>(batch_size);
    measured_fraction_ += (static_cast<double>(refresh_count) - measured_fraction_ * size) /
                          std::max(kRefreshSampleCount, size);
  }
}

std::size_t RefreshModel::get_quota(std::size_t batch_size) const {
  return static_cast<std::size_t>(std::ceil(get_fraction() * static_cast<double>(batch_size)));
}

Duration RefreshModel::predict_extra_time(std::size_t batch_size, std::size_t refresh_count) const {
  if (!is_enabled()) {
    return 0ns;
  }
  const double mean_count = get_fraction() * static_cast<double>(batch_size);
  const auto lower_count = static_cast<std::size_t>(mean_count);
  const Duration lower_time = predict_time(lower_count);
  return predict_time(refresh_count) - lower_time -
         scale_duration(predict_time(lower_count + 1) - lower_time,
                        mean_count - static_cast<double>(lower_count));
}

}  // namespace fleetbrain
