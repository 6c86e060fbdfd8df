#include "ledger/placement/scaling_advisor.h"

#include <algorithm>
#include <array>
#include <limits>
#include <ranges>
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

double ScalingAdvisor::update_supply(BrainTime now, const ZoneView& zone, Duration start_delay,
                                     Request& request) {
  const BrainTotals& joined = zone.joined_totals;
  const double supply_hz = joined.compute_available_hz(kZoneFillLoad) / kZoneFillLoad;
  const int previous_count = std::exchange(request.brain_count, joined.brain_count);
  if (joined.brain_count > 0) {
    request.brain_hz = joined.capacity_hz / joined.brain_count;
  }
  // An empty zone from which nothing is requested has been scaled to zero.
  if (joined.brain_count > 0 || request.capacity_hz <= 0 ||
      (previous_count == 0 && request.reachable_time >= request.supply_time)) {
    request.reachable_time = now;
  }
  if (supply_hz >= kMinSupplyFraction * request.capacity_hz ||
      joined.brain_count > previous_count || (joined.brain_count == 0 && previous_count > 0)) {
    request.supply_time = now;
  }
  const bool has_failed = now - request.reachable_time > kOutageTolerance ||
                          now - request.supply_time > start_delay + 2 * kReactionDelay;
  return has_failed ? supply_hz : kUnlimitedHz;
}

void ScalingAdvisor::record_sample(BrainTime now, const PoolView& pool,
                                   std::uint64_t queued_task_count) {
  const ClusterConfig& config = pool.get_directory().get_config();
  const std::vector<ZoneView*>& zones = pool.get_zones().get_ordered_zones();
  const BrainTotals& home = zones.front()->totals;
  const double typical_brain_hz = home.capacity_hz / std::max(home.brain_count, 1);
  samples_.push_back({now, measure_demand(now, pool, queued_task_count)});
  while (now - samples_.front().time >= kWindowCount * kWindowDuration) {
    samples_.pop_front();
  }
  const Duration start_delay = config.scaling.start_delay;
  const double required_hz = forecast_demand(now, start_delay + kReactionDelay) / kZoneFillLoad;
  std::map<std::string, Request> requests;
  std::vector<std::pair<Request*, double>> limits;  // Of the zones that can grow, nearest first.
  double listed_hz = 0;
  for (const ZoneView* zone : zones) {
    const BrainTotals& joined = zone->joined_totals;
    const BrainTotals listed{
        .capacity_hz = zone->totals.capacity_hz - joined.capacity_hz,
        .other_demand_hz = zone->totals.other_demand_hz - joined.other_demand_hz,
        .share_hz = zone->totals.share_hz - joined.share_hz};
    listed_hz += listed.compute_available_hz(kZoneFillLoad) / kZoneFillLoad;
    if (zone->has_joined_brains) {
      const auto previous = requests_.find(zone->name);
      Request& request = requests[zone->name] =
          previous != requests_.end() ? previous->second : Request{.brain_hz = typical_brain_hz};
      limits.emplace_back(&request, update_supply(now, *zone, start_delay, request));
    }
  }
  // A zone that has failed is still asked for its part, so that it can recover.
  double missing_hz = std::max(required_hz - listed_hz, 0.0);
  Request* largest_request = nullptr;
  for (const auto& [request, limit_hz] : limits) {
    request->capacity_hz = missing_hz;
    missing_hz -= std::min(missing_hz, limit_hz);
    if (limit_hz == kUnlimitedHz && largest_request == nullptr) {
      largest_request = request;
    } else if (limit_hz == kUnlimitedHz) {
      // The reserve for the loss of the largest zone.
      const double min_required_hz =
          required_hz * config.control.min_rate_hz / config.control.rate_hz;
      request->capacity_hz = std::max(
          min_required_hz - (std::max(required_hz, listed_hz) - largest_request->capacity_hz), 0.0);
      largest_request->capacity_hz -= std::min(request->capacity_hz, largest_request->capacity_hz);
      for (const auto& [farther_request, unused] : limits | std::views::reverse) {
        if (farther_request == request) {
          break;
        }
        farther_request->capacity_hz = 0;
      }
      break;
    }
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
