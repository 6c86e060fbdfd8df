#include "ledger/leader/link_summary.h"

#include <algorithm>
#include <cmath>

namespace fleetbrain {

void LinkSummary::add_report(const proto::LinkReport& report) {
  unprotected_robot_count_ += report.interface().lacks_alternative() ? 1 : 0;
  metered_bytes_per_s_ += report.interface().is_metered() ? report.bytes_per_s() : 0;
  if (report.interface().is_backup()) {
    ++backup_robot_count_;
    return;
  }
  const int degradation = std::clamp<int>(report.degradation(), 0, proto::LinkDegradation_MAX);
  ++degradation_counts_[degradation];
  ++report_count_;
  bytes_per_s_ += report.bytes_per_s();
  queueing_delay_sum_us_ += report.queueing_delay_us();
  rate_reduction_sum_percent_ += std::min(report.rate_reduction_percent(), 100U);
  const std::uint32_t size_reduction_percent = std::min(report.size_reduction_percent(), 100U);
  size_reduction_sum_percent_ += size_reduction_percent;
  if (const std::uint64_t nominal_bytes = report.nominal_observation_bytes(); nominal_bytes > 0) {
    ++sized_report_count_;
    nominal_bytes_sum_ += nominal_bytes;
    active_bytes_sum_ += nominal_bytes * (100 - size_reduction_percent) / 100;
  }
}

std::optional<proto::AccessPointLink> LinkSummary::get_status() const {
  if (report_count_ + backup_robot_count_ == 0) {
    return std::nullopt;
  }
  int median = 0;
  for (std::uint32_t count = degradation_counts_[0]; 2 * count < report_count_;) {
    count += degradation_counts_[++median];
  }
  const auto compute_mean = [&](std::uint64_t sum) {
    return static_cast<float>(sum) / static_cast<float>(std::max(report_count_, 1U));
  };
  proto::AccessPointLink status;
  status.set_degradation(static_cast<proto::LinkDegradation>(median));
  status.set_bytes_per_s(bytes_per_s_);
  status.set_backup_robot_count(backup_robot_count_);
  status.set_unprotected_robot_count(unprotected_robot_count_);
  status.set_metered_bytes_per_s(metered_bytes_per_s_);
  status.set_queueing_delay_ms(compute_mean(queueing_delay_sum_us_) / 1000);
  status.set_active_rate_fraction(1 - compute_mean(rate_reduction_sum_percent_) / 100);
  status.set_active_size_fraction(1 - compute_mean(size_reduction_sum_percent_) / 100);
  if (sized_report_count_ > 0) {
    status.set_nominal_observation_bytes(
        static_cast<std::uint32_t>(nominal_bytes_sum_ / sized_report_count_));
    status.set_active_observation_bytes(
        static_cast<std::uint32_t>(active_bytes_sum_ / sized_report_count_));
  }
  return status;
}

}  // namespace fleetbrain
