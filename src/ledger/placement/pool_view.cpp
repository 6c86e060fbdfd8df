#include "ledger/placement/pool_view.h"

#include <cmath>

#include "ledger/placement/site_subset.h"

namespace fleetbrain {
namespace {

constexpr Duration kSuspectTimeout = kLoadReportInterval * 3 / 2;
constexpr Duration kLostTimeout = kLoadReportInterval * 4;
constexpr Duration kRefreshInterval = kLoadReportInterval / 5;
// A capacity this close to the median, plus some standard errors, counts as the median. Otherwise
// the measurement noise of equal machines would move robots back and forth.
constexpr double kCapacityTolerance = 0.04;
constexpr double kStandardErrorCount = 3;
constexpr double kMaxCapacityTolerance = 0.5;
// Used until any brain has measured its capacity; only ratios matter then.
constexpr double kAssumedWorkerCapacityHz = 1000;

}  // namespace

void PoolView::update_config(BrainTime now, const ClusterConfig& config, SiteId site_id) {
  rate_hz_ = config.control.rate_hz;
  for (BrainView& brain : brains_) {
    brain.is_configured = false;
    brain.weight = 0;
  }
  const SiteConfig* site = config.find_site(site_id);
  for (const BrainConfig& configured : config.brains) {
    BrainView& brain = get_brain(now, configured.id);
    brain.is_configured = true;
    brain.is_replica = site != nullptr && std::ranges::count(site->replicas, brain.id) > 0;
    brain.rack = configured.rack;
    brain.worker_count = configured.worker_count;
  }
  subset_.clear();
  for (const SubsetMember& member : compute_site_subset(config, site_id)) {
    BrainView& brain = get_brain(now, member.brain_id);
    brain.weight = member.weight;
    subset_.push_back(brain.index);
  }
  next_refresh_time_ = BrainTime::min();
  refresh_loads(now);
}

BrainView& PoolView::get_brain(BrainTime now, BrainId brain_id) {
  const auto [entry, is_new] = indices_.try_emplace(brain_id, brains_.size());
  if (is_new) {
    brains_.push_back({.id = brain_id, .index = entry->second, .report_time = now});
    brains_.back().suspect_until = now;
  }
  return brains_[entry->second];
}

void PoolView::record_report(BrainTime now, const proto::LoadReport& report) {
  BrainView& brain = get_brain(now, BrainId{report.brain_id()});
  // A retry can arrive after a newer report. A larger step back means that the machine has
  // rebooted.
  if (brain.report && report.send_time_ns() < brain.report->send_time_ns() &&
      brain.report->send_time_ns() - report.send_time_ns() <
          static_cast<std::uint64_t>(kLostTimeout.count())) {
    return;
  }
  // A hung policy can serve again between two batches, until its cost model has adapted.
  if (brain.report && brain.report->can_serve() && !report.can_serve() && !report.is_draining()) {
    brain.suspect_until = now + kSuspicionDuration;
  }
  brain.report = report;
  brain.report_time = now;
}

bool PoolView::is_lost(BrainTime now, const BrainView& brain) {
  return now - brain.report_time > kLostTimeout;
}

BrainHealth PoolView::get_health(BrainTime now, const BrainView& brain) {
  if (!brain.is_configured || is_lost(now, brain) || (brain.report && !brain.report->can_serve())) {
    return BrainHealth::kUnusable;
  }
  return !brain.report || now - brain.report_time > kSuspectTimeout || now < brain.suspect_until
             ? BrainHealth::kSuspect
             : BrainHealth::kHealthy;
}

double PoolView::compute_median_worker_capacity(BrainTime now) const {
  std::vector<double> capacities;
  for (const BrainView& brain : brains_) {
    if (brain.report && brain.report->capacity_hz() > 0 && !is_lost(now, brain)) {
      capacities.push_back(static_cast<double>(brain.report->capacity_hz()) / brain.worker_count);
    }
  }
  if (capacities.empty()) {
    return kAssumedWorkerCapacityHz;
  }
  const auto median = capacities.begin() + std::ssize(capacities) / 2;
  std::ranges::nth_element(capacities, median);
  return *median;
}

void PoolView::refresh_loads(BrainTime now) {
  if (now < next_refresh_time_) {
    return;
  }
  next_refresh_time_ = now + kRefreshInterval;
  const double median_capacity = compute_median_worker_capacity(now);
  for (BrainView& brain : brains_) {
    const double typical = median_capacity * brain.worker_count;
    const double measured = brain.report ? brain.report->capacity_hz() : 0;
    const double error = brain.report ? brain.report->capacity_error() : 0;
    const double tolerance =
        std::min(kMaxCapacityTolerance, kCapacityTolerance + kStandardErrorCount * error);
    const bool is_typical = measured <= 0 || std::abs(std::log(measured / typical)) < tolerance;
    brain.load_per_robot = rate_hz_ / (is_typical ? typical : measured);
  }
  double robot_count = 0;
  double slot_count = 0;
  for (const std::size_t index : subset_) {
    if (const BrainView& brain = brains_[index]; get_health(now, brain) == BrainHealth::kHealthy) {
      robot_count += brain.get_load() / brain.load_per_robot;
      slot_count += 1 / brain.load_per_robot;
    }
  }
  mean_load_ = slot_count > 0 ? robot_count / slot_count : 0;
}

}  // namespace fleetbrain
