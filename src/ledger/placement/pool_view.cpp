#include "ledger/placement/pool_view.h"

#include <cmath>

#include "ledger/placement/site_subset.h"
#include "protocol/sync_delays.h"

namespace fleetbrain {
namespace {

constexpr Duration kOverdueTimeout = kLoadReportInterval * 3 / 2;
constexpr Duration kLostTimeout = kLoadReportInterval * 4;
constexpr Duration kRefreshInterval = kLoadReportInterval / 5;
// From a claim until the robot's owner has its first active request.
constexpr Duration kActivationDelay = 2 * kMaxSyncProposalDelay;
// Of the moving average of the robots' demand. A shorter wave of tasks moves few robots.
constexpr Duration kDemandTimeConstant = 5s;
// A capacity within this fraction plus three standard errors of the median counts as the median, so
// that the measurement noise of equal machines moves no robot.
constexpr double kCapacityTolerance = 0.04;
// Held robots have no demand. A site counts as if at least this fraction of its robots worked, so
// that they are spread over the brains before their tasks arrive.
constexpr double kMinWorkingFraction = 0.02;

double filter_capacity(const BrainView& brain, double median_worker_capacity_hz) {
  const double typical_hz = median_worker_capacity_hz * brain.worker_count;
  if (!brain.report || brain.report->capacity_hz() <= 0) {
    return typical_hz;
  }
  const double measured_hz = brain.report->capacity_hz();
  const double tolerance = std::min(kCapacityTolerance + 3.0 * brain.report->capacity_error(), 0.5);
  return std::abs(std::log(measured_hz / typical_hz)) < tolerance ? typical_hz : measured_hz;
}

}  // namespace

void PoolView::update_config(BrainTime now, const ClusterConfig& config, SiteId site_id) {
  rate_hz_ = config.control.rate_hz;
  min_robot_demand_hz_ =
      config.policy.idle_mode == IdleMode::kHold ? kMinWorkingFraction * rate_hz_ : 0;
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
  refresh_brain(now, brain);
}

bool PoolView::is_lost(BrainTime now, const BrainView& brain) {
  return now - brain.report_time > kLostTimeout;
}

bool PoolView::is_report_overdue(BrainTime now, const BrainView& brain) {
  return now - brain.report_time > kOverdueTimeout;
}

BrainHealth PoolView::get_health(BrainTime now, const BrainView& brain) {
  if (!brain.is_configured || is_lost(now, brain) || (brain.report && !brain.report->can_serve())) {
    return BrainHealth::kUnusable;
  }
  return !brain.report || is_report_overdue(now, brain) || now < brain.suspect_until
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
    return 100 * rate_hz_;  // Until a brain has measured its capacity, only ratios matter.
  }
  const auto median = capacities.begin() + std::ssize(capacities) / 2;
  std::ranges::nth_element(capacities, median);
  return *median;
}

void PoolView::update_robot_demand(BrainTime now) {
  demand_sample_weight_ *= 1 - to_seconds(kRefreshInterval) / to_seconds(kDemandTimeConstant);
  double demand_sum_hz = robot_demand_hz_ * demand_sample_weight_;
  for (const BrainView& brain : brains_) {
    if (brain.report && !is_report_overdue(now, brain)) {
      demand_sum_hz += brain.report->site_demand_hz();
      demand_sample_weight_ += brain.report->site_robot_count();
    }
  }
  const double mean_hz = demand_sample_weight_ > 0
                             ? std::max(demand_sum_hz / demand_sample_weight_, min_robot_demand_hz_)
                             : 0;
  robot_demand_hz_ = mean_hz > 0 ? mean_hz : rate_hz_;
}

void PoolView::refresh_brain(BrainTime now, BrainView& brain) const {
  brain.capacity_hz = filter_capacity(brain, median_worker_capacity_hz_);
  brain.load_per_robot = robot_demand_hz_ / brain.capacity_hz;
  const bool has_idle_demand = brain.report && brain.report->held_robot_count() == 0;
  brain.load_per_activation =
      (rate_hz_ - (has_idle_demand ? brain.report->min_idle_rate_hz() : 0)) / brain.capacity_hz;
  const BrainTime reported_until =
      std::max(brain.report_time - kActivationDelay, now - kLostTimeout);
  std::erase_if(brain.activation_times, [&](BrainTime time) { return time < reported_until; });
}

void PoolView::refresh_loads(BrainTime now) {
  if (now < next_refresh_time_) {
    return;
  }
  next_refresh_time_ = now + kRefreshInterval;
  update_robot_demand(now);
  median_worker_capacity_hz_ = compute_median_worker_capacity(now);
  for (BrainView& brain : brains_) {
    refresh_brain(now, brain);
  }
  double demand_hz = 0;
  double capacity_hz = 0;
  for (const std::size_t index : subset_) {
    if (const BrainView& brain = brains_[index]; get_health(now, brain) == BrainHealth::kHealthy) {
      demand_hz += brain.get_mean_load() * brain.capacity_hz;
      capacity_hz += brain.capacity_hz;
    }
  }
  subset_load_ = capacity_hz > 0 ? demand_hz / capacity_hz : 0;
}

}  // namespace fleetbrain
