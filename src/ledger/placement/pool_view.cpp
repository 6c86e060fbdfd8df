#include "ledger/placement/pool_view.h"

#include <cmath>
#include <limits>

#include "ledger/placement/site_selector.h"
#include "ledger/placement/site_subset.h"
#include "ledger/placement/stall_rating.h"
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
// The same for the time of a batch of one.
constexpr double kCallTimeTolerance = 0.1;
// Held robots have no demand. A site counts as if at least this fraction of its robots worked, so
// that they are spread over the brains before their tasks arrive.
constexpr double kMinWorkingFraction = 0.02;
// Long enough for the brains that answer a shortage to get their first robots.
constexpr Duration kShortageMemory = 5s;
// As the task leveler's limit: above this fraction of the capacity at the minimum rate, tasks wait.
constexpr double kMaxMinRateLoad = 0.9;
// The least capacity of a stalling brain, in robots. Its last robot then exceeds any hysteresis.
constexpr double kMinCapacityRobotCount = 1.0 / 16;

bool has_call_time(const BrainView& brain, double call_time_us) {
  return brain.report &&
         std::abs(std::log(brain.report->call_time_us() / call_time_us)) < kCallTimeTolerance;
}

double get_worker_capacity_hz(const BrainView& brain) {
  return static_cast<double>(brain.report->capacity_hz()) / brain.worker_count;
}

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

void PoolView::update_config(BrainTime now, std::shared_ptr<const ClusterConfig> new_config,
                             SiteId site_id) {
  directory_.update_config(std::move(new_config));
  const ClusterConfig& config = directory_.get_config();
  rate_hz_ = config.control.rate_hz;
  min_robot_demand_hz_ =
      config.policy.idle_mode == IdleMode::kHold ? kMinWorkingFraction * rate_hz_ : 0;
  const SiteConfig* site = config.find_site(site_id);
  site_ = site != nullptr ? *site : SiteConfig{};
  zones_.update_config(now, config, site_);
  for (const BrainConfig& listed : config.brains) {
    if (config.is_zone_allowed(site_, listed.zone)) {
      get_brain(now, listed.id);
    }
  }
  for (const auto& [brain_id, index] : indices_) {
    brains_[index].is_in_subset = false;
    brains_[index].weight = 0;
    describe_brain(now, brains_[index]);
  }
  for (const SubsetMember& member : compute_site_subset(config, site_id)) {
    BrainView& brain = get_brain(now, member.brain_id);
    brain.is_in_subset = true;
    brain.weight = member.weight;
  }
  next_refresh_time_ = BrainTime::min();
  refresh_loads(now);
}

void PoolView::describe_brain(BrainTime now, BrainView& brain) {
  const BrainConfig* entry = directory_.find_brain(brain.id);
  if (entry == nullptr || !directory_.get_config().is_zone_allowed(site_, entry->zone)) {
    brain.zone_index = ZoneTable::kExcludedIndex;
    return;
  }
  brain.zone_index = zones_.add_zone(now, entry->zone);
  brain.is_joined = directory_.is_joined(brain.id);
  brain.is_replica = std::ranges::count(site_.replicas, brain.id) > 0;
  brain.rack = brain.is_home() ? entry->rack : ~static_cast<std::uint32_t>(brain.zone_index);
  brain.worker_count = entry->worker_count;
}

BrainView& PoolView::get_brain(BrainTime now, BrainId brain_id) {
  const auto [entry, is_new] = indices_.try_emplace(brain_id, brains_.size());
  if (is_new) {
    if (free_indices_.empty()) {
      brains_.emplace_back();
    } else {
      entry->second = free_indices_.back();
      free_indices_.pop_back();
    }
    brains_[entry->second] = {
        .id = brain_id, .index = entry->second, .report_time = now, .suspect_until = now};
  }
  return brains_[entry->second];
}

void PoolView::erase_departed_brains(BrainTime now) {
  for (const BrainId brain_id : directory_.erase_expired_brains(now)) {
    describe_brain(now, get_brain(now, brain_id));
  }
  std::erase_if(indices_, [&](const auto& entry) {
    BrainView& brain = brains_[entry.second];
    if (brain.is_allowed() || brain.has_leases() || !is_lost(now, brain)) {
      return false;
    }
    brain = {.index = entry.second};
    free_indices_.push_back(entry.second);
    return true;
  });
}

void PoolView::record_report(BrainTime now, const proto::LoadReport& report) {
  const std::optional<BrainConfig> joined = parse_announcement(report);
  if (joined && !directory_.record_announcement(now, *joined)) {
    return;
  }
  BrainView& brain = get_brain(now, BrainId{report.brain_id()});
  if (!brain.report || is_lost(now, brain)) {
    brain.first_report_time = now;
  }
  if (joined) {
    describe_brain(now, brain);
  }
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
  if (brain.report && !is_lost(now, brain)) {
    zones_.record_report(brain.zone_index, is_report_overdue(now, brain));
  }
  brain.report = report;
  brain.report_time = now;
  // A joined brain that gets no reply is unreachable, or lacks the secret that signs the grants.
  if (joined && now - brain.first_report_time > kLostTimeout &&
      report.announcement().reply_age_ms() * 1ms > 2 * kLostTimeout) {
    brain.report->set_can_serve(false);
  }
  detect_path_failure(now, brain);
  refresh_brain(now, brain);
}

void PoolView::count_placed_robot(BrainTime now, BrainId owner_id, int change) {
  BrainView& owner = get_brain(now, owner_id);
  owner.placed_count += change;
  zones_[owner.zone_index].placed_count += change;
}

void PoolView::record_departure(BrainTime now, BrainId owner_id) {
  if (BrainView& owner = get_brain(now, owner_id); !owner.is_home() && !is_lost(now, owner)) {
    owner.departure_times.push_back(now);
  }
}

// Robots also leave a brain that has died, drains or is overloaded. So only a later report shows
// that the path has failed, and only if at least as many robots have left as still work there.
void PoolView::detect_path_failure(BrainTime now, BrainView& brain) {
  if (!brain.report->can_serve() || brain.report->degradation() >= proto::DEGRADATION_ACTIVE_RATE) {
    brain.departure_times.clear();
  }
  std::erase_if(brain.departure_times, [&](BrainTime time) { return now - time > kLostTimeout; });
  if (!brain.departure_times.empty() &&
      static_cast<double>(brain.departure_times.size()) >=
          std::min<double>(brain.report->site_demand_hz() / rate_hz_, brain.placed_count)) {
    brain.departure_times.clear();
    brain.suspect_until = now + kSuspicionDuration;
    zones_[brain.zone_index].move_limiter.record_failure(now);
  }
}

bool PoolView::is_lost(BrainTime now, const BrainView& brain) {
  return now - brain.report_time > kLostTimeout;
}

bool PoolView::is_report_overdue(BrainTime now, const BrainView& brain) {
  return now - brain.report_time > kOverdueTimeout;
}

BrainHealth PoolView::get_health(BrainTime now, const BrainView& brain) {
  if (!brain.is_allowed() || is_lost(now, brain) || (brain.report && !brain.report->can_serve())) {
    return BrainHealth::kUnusable;
  }
  return !brain.report || is_report_overdue(now, brain) || now < brain.suspect_until
             ? BrainHealth::kSuspect
             : BrainHealth::kHealthy;
}

std::optional<double> PoolView::compute_median(
    BrainTime now, const std::function<double(const BrainView&)>& get_value) const {
  std::vector<double> values;
  for (const BrainView& brain : brains_) {
    if (brain.report && get_value(brain) > 0 && !is_lost(now, brain)) {
      values.push_back(get_value(brain));
    }
  }
  if (values.empty()) {
    return std::nullopt;
  }
  const auto median = values.begin() + std::ssize(values) / 2;
  std::ranges::nth_element(values, median);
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
  // An extrapolation misses the steps of padded batch times, and differs between equal machines.
  brain.capacity_hz = brain.full_capacity_hz =
      has_call_time(brain, median_call_time_us_) && peer_worker_capacity_hz_ > 0
          ? peer_worker_capacity_hz_ * brain.worker_count
          : filter_capacity(brain, median_worker_capacity_hz_);
  if (brain.is_stalling) {
    brain.capacity_hz =
        std::max(stalling_usage_ * brain.full_capacity_hz,
                 std::min(kMinCapacityRobotCount * robot_demand_hz_, brain.full_capacity_hz));
  }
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
  erase_departed_brains(now);
  update_robot_demand(now);
  // Until a brain has measured its capacity, only ratios matter.
  const std::optional<double> measured_hz = compute_median(now, get_worker_capacity_hz);
  has_measured_capacity_ = measured_hz.has_value();
  median_worker_capacity_hz_ = measured_hz.value_or(100 * rate_hz_);
  median_call_time_us_ = compute_median(now, [](const BrainView& brain) {
                           return static_cast<double>(brain.report->call_time_us());
                         }).value_or(1);
  peer_worker_capacity_hz_ =
      compute_median(now, [&](const BrainView& brain) {
        return has_call_time(brain, median_call_time_us_) ? get_worker_capacity_hz(brain) : 0;
      }).value_or(0);
  for (BrainView& brain : brains_) {
    refresh_brain(now, brain);
  }
  refresh_subset(now);
  rate_stalling_brains(now);
  refresh_zones(now);
}

void PoolView::rate_stalling_brains(BrainTime now) {
  std::vector<BrainView*> usable_brains;
  for (const std::size_t index : subset_) {
    if (get_health(now, brains_[index]) != BrainHealth::kUnusable) {
      usable_brains.push_back(&brains_[index]);
    }
  }
  mark_stalling_brains(usable_brains);
  std::erase_if(usable_brains,
                [&](const BrainView* brain) { return zones_[brain->zone_index].is_lossy; });
  int placed_count = 0;
  for (const BrainView& brain : brains_) {
    placed_count += brain.placed_count;
  }
  stalling_usage_ =
      compute_stalling_usage(usable_brains, placed_count * robot_demand_hz_, stalling_usage_);
  for (BrainView* brain : usable_brains) {
    refresh_brain(now, *brain);
  }
}

void PoolView::refresh_subset(BrainTime now) {
  subset_.clear();
  remote_brain_ids_.clear();
  double home_weight = 0;
  double home_count = 0;
  for (const auto& [brain_id, index] : indices_) {
    const BrainView& brain = brains_[index];
    if (brain.is_in_subset ||
        (brain.is_allowed() && brain.report && !is_lost(now, brain) &&
         (brain.is_joined || lacks_capacity(now) || brain.placed_count > 0))) {
      subset_.push_back(index);
      if (!brain.is_home() && get_health(now, brain) == BrainHealth::kHealthy) {
        remote_brain_ids_.push_back(brain_id);
      }
    }
    home_weight += brain.is_in_subset && brain.is_home() ? brain.weight : 0;
    home_count += brain.is_in_subset && brain.is_home() ? 1 : 0;
  }
  for (BrainView& brain : brains_) {
    brain.weight = brain.is_joined ? home_weight / std::max(home_count, 1.0) : brain.weight;
  }
}

void PoolView::refresh_zones(BrainTime now) {
  struct ZoneSums {
    double healthy_demand_hz = 0;
    double healthy_capacity_hz = 0;
    Duration round_trip{};
    int round_trip_count = 0;
  };
  std::map<std::size_t, ZoneSums> sums;
  zones_.reset_totals(now);
  for (const BrainView& brain : brains_) {
    ZoneView& zone = zones_[brain.zone_index];
    zone.placed_count += brain.placed_count;
    zone.last_brain_time = now;
    zone.has_joined_brains |= brain.is_joined;
  }
  double demand_hz = 0;
  double min_demand_hz = 0;
  for (const std::size_t index : subset_) {
    const BrainView& brain = brains_[index];
    const BrainHealth health = get_health(now, brain);
    if (health == BrainHealth::kUnusable) {
      continue;
    }
    const proto::LoadReport& report =
        brain.report ? *brain.report : proto::LoadReport::default_instance();
    const auto make_totals = [&](double capacity_hz) {
      return BrainTotals{1, capacity_hz, report.other_site_demand_hz(),
                         report.site_share() * capacity_hz};
    };
    ZoneView& zone = zones_[brain.zone_index];
    zone.totals += make_totals(brain.capacity_hz);
    (brain.is_joined ? zone.joined_totals : zone.listed_totals) +=
        make_totals(brain.get_rated_capacity_hz());
    zone.demand_hz += report.demand_hz();
    demand_hz += report.demand_hz();
    min_demand_hz +=
        report.demand_hz() -
        std::min<double>(report.active_robot_count() * (rate_hz_ - report.min_rate_hz()),
                         report.demand_hz() * (1 - report.min_rate_hz() / rate_hz_));
    ZoneSums& zone_sums = sums[brain.zone_index];
    zone_sums.round_trip += report.round_trip_us() * 1us;
    zone_sums.round_trip_count += report.round_trip_us() > 0 ? 1 : 0;
    if (health == BrainHealth::kHealthy) {
      zone_sums.healthy_demand_hz += brain.get_mean_load() * brain.capacity_hz;
      zone_sums.healthy_capacity_hz += brain.capacity_hz;
    }
  }
  ZoneSums total;
  zone_loads_.assign(sums.empty() ? 0 : sums.rbegin()->first + 1, 0);
  for (const auto& [zone_index, zone_sums] : sums) {
    if (zone_sums.round_trip_count > 0) {
      zones_[zone_index].round_trip = zone_sums.round_trip / zone_sums.round_trip_count;
    }
    if (zone_sums.healthy_capacity_hz > 0) {
      zone_loads_[zone_index] = zone_sums.healthy_demand_hz / zone_sums.healthy_capacity_hz;
    }
    total.healthy_demand_hz += zone_sums.healthy_demand_hz;
    total.healthy_capacity_hz += zone_sums.healthy_capacity_hz;
  }
  subset_load_ =
      total.healthy_capacity_hz > 0 ? total.healthy_demand_hz / total.healthy_capacity_hz : 0;
  allot_zones(now,
              min_demand_hz > 0 ? std::max(kMaxMinRateLoad * demand_hz / min_demand_hz, 1.0) : 1);
}

void PoolView::allot_zones(BrainTime now, double shedding_load) {
  zones_.sort_zones();
  zones_.detect_losses(now);
  int placed_count = zones_[ZoneTable::kExcludedIndex].placed_count;
  for (ZoneView* zone : zones_.get_ordered_zones()) {
    placed_count += zone->placed_count;
    // Robots that a zone cannot take for now go to the next one.
    zone->max_allotted_hz =
        zone->is_home
            ? std::numeric_limits<double>::infinity()
            : (zone->placed_count + 2 * zone->move_limiter.get_rate_hz(now)) * robot_demand_hz_;
  }
  if (allot_demand(zones_.get_ordered_zones(), placed_count * robot_demand_hz_, shedding_load)) {
    shortage_end_time_ = now + kShortageMemory;
  }
}

// A zone that loses packets, or takes robots only slowly, has idle brains that the site cannot use.
bool PoolView::needs_brain(BrainTime now, std::string_view zone_name) const {
  return lacks_capacity(now) &&
         std::ranges::none_of(zones_.get_ordered_zones(), [&](const ZoneView* zone) {
           return zone->name == zone_name && zone->has_spare_capacity();
         });
}

double PoolView::get_zone_load(std::size_t zone_index) const {
  return zone_index < zone_loads_.size() ? zone_loads_[zone_index] : 0;
}

}  // namespace fleetbrain
