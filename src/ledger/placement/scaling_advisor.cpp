#include "ledger/placement/scaling_advisor.h"

#include <algorithm>
#include <array>
#include <limits>
#include <numeric>
#include <utility>
#include <vector>

namespace fleetbrain {
namespace {

// A trend must hold from each of these windows to the next, so that a step is not taken for one.
constexpr std::size_t kWindowCount = 4;
constexpr Duration kWindowDuration = 4s;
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
  return brains.compute_available_hz(kZoneFillLoad) / kZoneFillLoad;
}

// Keeps the time since which a condition has held.
void update_start_time(BrainTime now, bool holds, std::optional<BrainTime>& start_time) {
  start_time = holds ? std::optional(start_time.value_or(now)) : std::nullopt;
}

// The site's demand at the nominal rate. While tasks wait for capacity, it includes the idle robots
// that would take them.
double measure_demand(BrainTime now, const PoolView& pool, std::uint64_t queued_task_count) {
  const double rate_hz = pool.get_directory().get_config().control.rate_hz;
  double demand_hz = 0;
  double robot_count = 0;
  bool is_overloaded = false;
  for (const BrainView& brain : pool.get_brains()) {
    if (brain.report && !PoolView::is_report_overdue(now, brain)) {
      demand_hz += brain.report->site_demand_hz();
      robot_count += brain.report->site_robot_count();
      is_overloaded |= brain.is_home() && brain.get_mean_load() > 1;
    }
  }
  const double queued_hz = is_overloaded ? static_cast<double>(queued_task_count) * rate_hz : 0;
  return std::max(demand_hz, std::min(demand_hz + queued_hz, robot_count * rate_hz));
}

}  // namespace

double ScalingAdvisor::forecast_demand(BrainTime now, Duration lead_time) const {
  std::array<double, kWindowCount> means_hz{};  // The newest first.
  std::array<int, kWindowCount> sample_counts{};
  for (const Sample& sample : samples_) {
    const auto index = static_cast<std::size_t>((now - sample.time) / kWindowDuration);
    means_hz.at(index) += (sample.demand_hz - means_hz.at(index)) / ++sample_counts.at(index);
  }
  if (std::ranges::count(sample_counts, 0) > 0) {
    return means_hz.front();
  }
  double increase_hz = (means_hz.front() - means_hz.back()) / (kWindowCount - 1);
  for (std::size_t index = 1; index < kWindowCount; ++index) {
    increase_hz = std::min(increase_hz, kWindowCount * (means_hz[index - 1] - means_hz[index]));
  }
  return std::max(means_hz.front() + increase_hz * to_seconds(lead_time + kWindowDuration / 2) /
                                         to_seconds(kWindowDuration),
                  (means_hz[0] + means_hz[1]) / 2);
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
  // Only a rise from a met request times a start: a later brain may be that of an earlier request.
  if (has_grown && request.start_time && !request.outage_time) {
    measured_lead_time_ = std::max(now - *request.start_time, measured_lead_time_.value_or(0s) / 2);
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
  // The site's part of a zone varies, so a shortfall counts only if it leaves the site short.
  update_start_time(now,
                    request.supply_hz < kMinSupplyFraction * request.capacity_hz && !has_grown &&
                        (is_site_short || request.shortage_time),
                    request.shortage_time);
}

void ScalingAdvisor::record_sample(BrainTime now, const PoolView& pool,
                                   std::uint64_t queued_task_count) {
  const ClusterConfig& config = pool.get_directory().get_config();
  samples_.push_back({now, measure_demand(now, pool, queued_task_count)});
  while (now - samples_.front().time >= kWindowCount * kWindowDuration) {
    samples_.pop_front();
  }
  const Duration max_lead_time = config.scaling.start_delay + kReactionDelay;
  const double demand_hz = forecast_demand(
      now,
      std::clamp(measured_lead_time_.value_or(max_lead_time), max_lead_time / 2, max_lead_time));

  const std::vector<ZoneView*>& zones = pool.get_zones().get_ordered_zones();
  const BrainTotals& home = zones.front()->totals;
  std::map<std::string, Request> requests;
  std::vector<Request*> ordered_requests;
  std::vector<Supplier> unlimited;
  std::vector<Supplier> without_failed;       // Limits those that have had the time to recover.
  std::vector<Supplier> without_unreachable;  // Also those that may be back soon.
  double listed_hz = 0;
  for (const ZoneView* zone : zones) {
    listed_hz += compute_supply_hz(zone->totals - zone->joined_totals);
    if (!zone->has_joined_brains) {
      continue;
    }
    const auto previous = requests_.find(zone->name);
    Request& request = requests[zone->name] =
        previous != requests_.end()
            ? previous->second
            : Request{.brain_hz = home.capacity_hz / std::max(home.brain_count, 1)};
    update_supply(now, *zone, pool.lacks_capacity(now), request);
    const bool has_failed =
        now - request.shortage_time.value_or(now) > max_lead_time + kReactionDelay;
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
  raise_capacities(unlimited, demand_hz / kZoneFillLoad - listed_hz, capacities_hz);
  raise_capacities(without_failed, demand_hz / kZoneFillLoad - listed_hz, capacities_hz);
  raise_capacities(without_unreachable, demand_hz - listed_hz, capacities_hz);
  const double min_demand_hz = demand_hz * config.control.min_rate_hz / config.control.rate_hz;
  for (std::size_t lost_index = 0; lost_index < capacities_hz.size(); ++lost_index) {
    std::vector<Supplier> remaining = without_failed;
    remaining[lost_index].max_capacity_hz = 0;
    raise_capacities(remaining, min_demand_hz / kZoneFillLoad - listed_hz, capacities_hz);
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
    status.set_capacity_hz(static_cast<float>(zone->totals.capacity_hz));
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
