#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "proto/site_status.pb.h"

namespace fleetbrain {

// Aggregates the LinkReports of the robots with one access point label.
class LinkSummary {
 public:
  void add_report(const proto::LinkReport& report);

  // Absent without a report.
  [[nodiscard]] std::optional<proto::AccessPointLink> get_status() const;

 private:
  std::array<std::uint32_t, proto::LinkDegradation_ARRAYSIZE> degradation_counts_{};
  std::uint32_t backup_robot_count_ = 0;
  std::uint32_t unprotected_robot_count_ = 0;
  std::uint64_t metered_bytes_per_s_ = 0;
  std::uint32_t report_count_ = 0;  // Of the robots on their first interface.
  std::uint64_t bytes_per_s_ = 0;
  std::uint64_t queueing_delay_sum_us_ = 0;
  std::uint64_t rate_reduction_sum_percent_ = 0;
  std::uint64_t size_reduction_sum_percent_ = 0;
  std::uint32_t sized_report_count_ = 0;  // Those with nominal_observation_bytes.
  std::uint64_t nominal_bytes_sum_ = 0;
  std::uint64_t active_bytes_sum_ = 0;
};

}  // namespace fleetbrain
