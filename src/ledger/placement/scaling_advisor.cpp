#include "ledger/placement/scaling_advisor.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <limits>
#include <numeric>
#include <utility>
#include <vector>

namespace fleetbrain {
namespace {

// A trend must hold from each of these windows to the next, so that a step is not taken for one.
constexpr int kWindowCount = 4;
constexpr Duration kShortWindow = 4s;
constexpr Duration kLongWindow = 8s;
// Of the standard deviation of one sample: a smaller rise between two windows counts as none.
constexpr double kNoiseFraction = 0.7;
// What an autoscaler adds to the start delay: its polling interval, and that of its metrics.
constexpr Duration kReactionDelay = 5s;
// A zone that is unreachable for longer is replaced. A shorter outage is over before a brain
// starts.
constexpr Duration kOutageTolerance = 2s;
// A zone counts as having met a request if it supplies this fraction of it.
constexpr double kMinSupplyFraction = 0.9;
constexpr double kUnlimitedHz = std::numeric_limits<double>::infinity();

// A zone that can be asked for brains.
struct Supplier {
  double distance = 0;  // The round trip, in request periods.
  double max_capacity_hz = 0;
};

// Splits `total_hz` over the suppliers, and raises each of `capacities_hz` to its part. Zones
// within one request period of the nearest share it, so that the loss of one leaves the others'
// brains.
void raise_capacities(const std::vector<Supplier>& suppliers, double total_hz,
                      std::vector<double>& capacities_hz) {
  std::vector<double> parts_hz(suppliers.size());
  for (std::size_t round = 0; round < suppliers.size() && total_hz > 0; ++round) {
    std::vector<double> weights(suppliers.size());
    std::optional<double> min_distance;
    for (std::size_t index = 0; index < suppliers.size(); ++index) {
      if (parts_hz[index] < suppliers[index].max_capacity_hz) {
        min_distance = min_distance.value_or(suppliers[index].distance);
        weights[index] = std::clamp(1 - (suppliers[index].distance - *min_distance), 0.0, 1.0);
      }
    }
    const double hz_per_weight =
        total_hz / std::max(std::reduce(weights.begin(), weights.end()), 1.0);
    for (std::size_t index = 0; index < suppliers.size(); ++index) {
      const double part_hz = std::min(parts_hz[index] + weights[index] * hz_per_weight,
                                      suppliers[index].max_capacity_hz);
      total_hz -= part_hz - std::exchange(parts_hz[index], part_hz);
      capacities_hz[index] = std::max(capacities_hz[index], part_hz);
    }
  }
}

// The capacity of `brains` on which the site can count.
double compute_supply_hz(const BrainTotals& brains) {
  return brains.compute_available_hz(kScalingLoad) / kScalingLoad;
}

// Keeps the time since which a condition has held.
void update_start_time(BrainTime now, bool holds, std::optional<BrainTime>& start_time) {
  start_time = holds ? std::optional(start_time.value_or(now)) : std::nullopt;
}

struct SiteDemand {
  double served_hz = 0;  // At the nominal rate.
  double queued_hz = 0;  // Of the idle robots that would take the tasks that wait for capacity.
  double robot_count = 0;
};

SiteDemand measure_demand(BrainTime now, const PoolView& pool, std::uint64_t queued_task_count) {
  const double rate_hz = pool.get_directory().get_config().control.rate_hz;
  SiteDemand demand;
  for (const BrainView& brain : pool.get_brains()) {
    if (brain.report && !PoolView::is_report_overdue(now, brain)) {
      demand.served_hz += brain.report->site_demand_hz();
      demand.robot_count += brain.report->site_robot_count();
    }
  }
  if (pool.get_subset_load() > 1) {
    demand.queued_hz = std::min(static_cast<double>(queued_task_count) * rate_hz,
                                std::max(demand.robot_count * rate_hz - demand.served_hz, 0.0));
  }
  return demand;
}

}  // namespace

std::optional<double> ScalingAdvisor::compute_mean_demand(BrainTime begin, BrainTime end) const {
  double sum_hz = 0;
  int sample_count = 0;
  for (const Sample& sample : samples_) {
    sum_hz += sample.time > begin && sample.time <= end ? sample.demand_hz : 0;
    sample_count += sample.time > begin && sample.time <= end ? 1 : 0;
  }
  return sample_count > 0 ? std::optional(sum_hz / sample_count) : std::nullopt;
}

double ScalingAdvisor::compute_trend(BrainTime now, Duration window, double rate_hz) const {
  // The mean of a partial window is as noisy as a single sample.
  if (samples_.empty() || now - samples_.front().time < kWindowCount * window - window / 2) {
    return 0;
  }
  std::array<double, kWindowCount> means_hz{};  // The newest first.
  for (int index = 0; index < kWindowCount; ++index) {
    const auto mean_hz = compute_mean_demand(now - (index + 1) * window, now - index * window);
    if (!mean_hz) {
      return 0;
    }
    means_hz.at(index) = *mean_hz;
  }
  // The number of working robots varies as a Poisson count does.
  const double noise_hz = kNoiseFraction * std::sqrt(means_hz.front() * rate_hz);
  std::array<double, kWindowCount - 1> rises_hz{};
  for (std::size_t index = 0; index < rises_hz.size(); ++index) {
    rises_hz.at(index) = means_hz.at(index) - means_hz.at(index + 1);
  }
  // The median, because a step can account for the largest.
  std::ranges::sort(rises_hz);
  // Over a short window the noise is a large part of that, and would be extrapolated manyfold.
  const double rise_hz =
      std::min(rises_hz.at(rises_hz.size() / 2) - (window < kLongWindow ? noise_hz : 0),
               (kWindowCount - 1) * (rises_hz.front() - noise_hz));
  return std::max(rise_hz, 0.0) / to_seconds(window);
}

// An autoscaler keeps the highest recent count, and so pays for every peak of the noise. The quick
// trend is therefore used only while the site lacks capacity.
double ScalingAdvisor::forecast_demand(BrainTime now, Duration lead_time, double rate_hz,
                                       bool is_site_short) const {
  const double mean_hz = compute_mean_demand(now - kLongWindow, now).value_or(0);
  const double recent_hz = compute_mean_demand(now - kShortWindow, now).value_or(0);
  const double trend = std::max(compute_trend(now, kLongWindow, rate_hz),
                                is_site_short ? compute_trend(now, kShortWindow, rate_hz) : 0);
  const double forecast_hz = mean_hz + trend * to_seconds(lead_time + kLongWindow / 2);
  return is_site_short ? std::max(forecast_hz, recent_hz) : forecast_hz;
}

void ScalingAdvisor::update_supply(BrainTime now, const ZoneView& zone, bool is_site_short,
                                   Request& request) {
  const BrainTotals& joined = zone.joined_totals;
  const int previous_count = std::exchange(request.brain_count, joined.brain_count);
  const bool has_grown = joined.brain_count > previous_count;
  request.supply_hz = compute_supply_hz(joined);
  if (joined.brain_count > 0) {
    request.brain_hz = joined.capacity_hz / joined.brain_count;
  }
  // The brain may be that of an earlier request, so a shorter time lowers the estimate slowly.
  if (has_grown && request.start_time && !request.outage_time) {
    measured_lead_time_ =
        std::max(now - *request.start_time, measured_lead_time_.value_or(0s) * 9 / 10);
  }
  const bool is_met = request.supply_hz >= request.capacity_hz;
  update_start_time(now, !is_met && !has_grown && (request.start_time || request.was_met),
                    request.start_time);
  request.was_met = is_met;
  // An empty zone from which nothing is requested has been scaled to zero.
  update_start_time(now,
                    joined.brain_count == 0 && request.capacity_hz > 0 &&
                        (previous_count > 0 || request.outage_time),
                    request.outage_time);
  update_start_time(now, joined.brain_count == 0 && request.capacity_hz > 0, request.empty_time);
  // The site's part of a zone varies, so a shortfall counts only if it leaves the site short.
  update_start_time(now,
                    request.supply_hz < kMinSupplyFraction * request.capacity_hz && !has_grown &&
                        (is_site_short || request.shortage_time),
                    request.shortage_time);
}

void ScalingAdvisor::record_sample(BrainTime now, const PoolView& pool,
                                   std::uint64_t queued_task_count) {
  const ClusterConfig& config = pool.get_directory().get_config();
  const SiteDemand demand = measure_demand(now, pool, queued_task_count);
  if (demand.robot_count > 0) {
    samples_.push_back({now, demand.served_hz});
  }
  std::erase_if(samples_, [&](const Sample& sample) {
    return now - sample.time >= kWindowCount * kLongWindow;
  });
  const Duration max_lead_time = config.scaling.start_delay + kReactionDelay;
  const Duration lead_time =
      std::clamp(measured_lead_time_.value_or(max_lead_time), max_lead_time / 2, max_lead_time);
  const double demand_hz =
      std::max(forecast_demand(now, lead_time, config.control.rate_hz, pool.lacks_capacity(now)),
               demand.queued_hz > 0
                   ? compute_mean_demand(now - kShortWindow, now).value_or(0) + demand.queued_hz
                   : 0);

  const std::vector<ZoneView*>& zones = pool.get_zones().get_ordered_zones();
  const ZoneView& home = *zones.front();
  std::map<std::string, Request> requests;
  std::vector<Request*> ordered_requests;
  std::vector<Supplier> unlimited;
  std::vector<Supplier> without_failed;       // Limits those that have had the time to recover.
  std::vector<Supplier> without_unreachable;  // Also those that may be back soon.
  double listed_hz = 0;
  for (const ZoneView* zone : zones) {
    listed_hz += compute_supply_hz(zone->listed_totals);
    if (!zone->has_joined_brains) {
      continue;
    }
    const auto previous = requests_.find(zone->name);
    Request& request = requests[zone->name] =
        previous != requests_.end() ? previous->second
                                    : Request{.brain_hz = home.get_rated_capacity_hz() /
                                                          std::max(home.totals.brain_count, 1)};
    update_supply(now, *zone, pool.lacks_capacity(now), request);
    // A zone that stays empty, as one with a mistyped name does, fails even without a shortage.
    const Duration growth_timeout = max_lead_time + kReactionDelay;
    const bool has_failed = now - request.shortage_time.value_or(now) > growth_timeout ||
                            now - request.empty_time.value_or(now) > 2 * growth_timeout;
    const bool is_unreachable = now - request.outage_time.value_or(now) > kOutageTolerance;
    const double distance = to_seconds(zone->round_trip) * config.control.rate_hz;
    ordered_requests.push_back(&request);
    unlimited.push_back({distance, kUnlimitedHz});
    without_failed.push_back({distance, has_failed ? request.supply_hz : kUnlimitedHz});
    without_unreachable.push_back(
        {distance, has_failed || is_unreachable ? request.supply_hz : kUnlimitedHz});
  }

  // Each zone is asked for the most that any of these plans needs from it. The first one keeps the
  // request to a failed zone, so that it can recover.
  std::vector<double> capacities_hz(ordered_requests.size());
  raise_capacities(unlimited, demand_hz / kScalingLoad - listed_hz, capacities_hz);
  raise_capacities(without_failed, demand_hz / kScalingLoad - listed_hz, capacities_hz);
  const double min_demand_hz = demand_hz * config.control.min_rate_hz / config.control.rate_hz;
  // Most outages end before a replacement has started, so the first step restores only half the
  // rate.
  raise_capacities(without_unreachable, (demand_hz + min_demand_hz) / 2 - listed_hz, capacities_hz);
  for (std::size_t lost_index = 0; lost_index < capacities_hz.size(); ++lost_index) {
    std::vector<Supplier> remaining = without_failed;
    remaining[lost_index].max_capacity_hz = 0;
    raise_capacities(remaining, min_demand_hz / kScalingLoad - listed_hz, capacities_hz);
  }
  for (std::size_t index = 0; index < capacities_hz.size(); ++index) {
    ordered_requests[index]->capacity_hz = capacities_hz[index];
  }
  requests_ = std::move(requests);
}

std::vector<proto::ZoneStatus> ScalingAdvisor::describe_zones(const PoolView& pool) const {
  std::vector<proto::ZoneStatus> statuses;
  for (const ZoneView* zone : pool.get_zones().get_ordered_zones()) {
    proto::ZoneStatus& status = statuses.emplace_back();
    status.set_name(zone->name);
    status.set_is_home(zone->is_home);
    status.set_brain_count(zone->totals.brain_count);
    status.set_capacity_hz(
        pool.has_measured_capacity() ? static_cast<float>(zone->get_rated_capacity_hz()) : 0);
    status.set_demand_hz(static_cast<float>(zone->demand_hz));
    status.set_robot_count(zone->placed_count);
    status.set_site_demand_hz(static_cast<float>(zone->placed_count * pool.get_robot_demand_hz()));
    status.set_round_trip_us(static_cast<std::uint32_t>(zone->round_trip / 1us));
    if (const auto entry = requests_.find(zone->name);
        entry != requests_.end() && entry->second.brain_hz > 0) {
      status.set_desired_brain_count(
          static_cast<float>(entry->second.capacity_hz / entry->second.brain_hz));
    }
  }
  return statuses;
}

}  // namespace fleetbrain
