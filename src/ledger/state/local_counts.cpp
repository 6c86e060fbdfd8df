#include "ledger/state/local_counts.h"

#include <algorithm>

#include "ledger/state/state_records.h"

namespace fleetbrain {
namespace {

constexpr std::uint32_t kIntervalsPerDay = std::chrono::days(1) / kCountInterval;

std::string make_day_end_key(std::uint32_t interval) {
  const std::uint64_t day = interval / kIntervalsPerDay;
  return make_key(KeyPrefix::kDaySnapshot, (day + 1) * kIntervalsPerDay);
}

// Returns the day's first snapshot from `interval` on.
std::optional<proto::DayCounts> find_day_snapshot(StateStore& store, std::uint32_t interval) {
  std::optional<proto::DayCounts> snapshot;
  store.scan_range(make_key(KeyPrefix::kDaySnapshot, interval), make_day_end_key(interval),
                   [&](std::string_view, std::string_view value) {
                     snapshot = parse_state_record<proto::DayCounts>(value);
                     return false;
                   });
  return snapshot;
}

std::uint32_t get_local_day(const google::protobuf::RepeatedPtrField<proto::UtcOffset>& time_zone,
                            std::uint32_t interval) {
  const std::chrono::seconds time = interval * kCountInterval;
  const auto next = std::ranges::upper_bound(time_zone.begin() + 1, time_zone.end(), time.count(),
                                             {}, &proto::UtcOffset::start_time_s);
  return static_cast<std::uint32_t>((time + (next - 1)->offset_s() * 1s) / std::chrono::days(1));
}

std::map<std::uint64_t, proto::DayCounts> list_later_snapshots(StateStore& store,
                                                               std::uint32_t interval) {
  std::map<std::uint64_t, proto::DayCounts> snapshots;
  store.scan_range(make_key(KeyPrefix::kDaySnapshot, interval) + '\0', make_day_end_key(interval),
                   [&](std::string_view key, std::string_view value) {
                     snapshots[get_key_number(key)] = parse_state_record<proto::DayCounts>(value);
                     return true;
                   });
  return snapshots;
}

void add_difference(const proto::DayCounts& start, const proto::DayCounts& end,
                    proto::DayCounts& sum) {
  sum.set_submitted_count(sum.submitted_count() + end.submitted_count() - start.submitted_count());
  sum.set_picked_count(sum.picked_count() + end.picked_count() - start.picked_count());
  sum.set_failed_count(sum.failed_count() + end.failed_count() - start.failed_count());
  sum.set_cancelled_count(sum.cancelled_count() + end.cancelled_count() - start.cancelled_count());
}

// Adds `end` - `start` to `day`. Returns false, and adds no entry, if that is 0.
bool add_difference(const proto::DayCounts& start, const proto::DayCounts& end, std::uint32_t day,
                    std::map<std::uint32_t, proto::DayCounts>& days) {
  if (start.SerializeAsString() == end.SerializeAsString()) {
    return false;
  }
  add_difference(start, end, days[day]);
  return true;
}

}  // namespace

void store_day_snapshot(StateStore& store, std::uint32_t interval, const proto::DayCounts& counts) {
  if (!find_day_snapshot(store, interval)) {
    store.put_value(make_key(KeyPrefix::kDaySnapshot, interval), counts.SerializeAsString());
  }
}

bool insert_day_snapshot(StateStore& store, std::uint32_t interval,
                         const proto::DayCounts& counts) {
  store.put_value(make_key(KeyPrefix::kDaySnapshot, interval),
                  find_day_snapshot(store, interval).value_or(counts).SerializeAsString());
  return !list_later_snapshots(store, interval).empty();
}

void add_to_later_snapshots(StateStore& store, std::uint32_t interval,
                            const proto::DayCounts& start, const proto::DayCounts& end) {
  for (auto& [later_interval, snapshot] : list_later_snapshots(store, interval)) {
    add_difference(start, end, snapshot);
    store.put_value(make_key(KeyPrefix::kDaySnapshot, later_interval),
                    snapshot.SerializeAsString());
  }
}

std::uint64_t count_picks_of_hour(StateStore& store, const proto::DayCounts& total,
                                  std::chrono::hours hour) {
  const auto count_earlier_picks = [&](std::chrono::hours time) {
    return time == std::chrono::days(total.day() + 1)
               ? total.picked_count()
               : find_day_snapshot(store, static_cast<std::uint32_t>(time / kCountInterval))
                     .value_or(total)
                     .picked_count();
  };
  return count_earlier_picks(hour + 1h) - count_earlier_picks(hour);
}

std::map<std::uint32_t, proto::DayCounts> convert_to_local_days(
    StateStore& store, const std::map<std::uint32_t, proto::DayCounts>& utc_days,
    const google::protobuf::RepeatedPtrField<proto::UtcOffset>& time_zone) {
  std::map<std::uint32_t, proto::DayCounts> days;
  for (const auto& [utc_day, total] : utc_days) {
    const std::uint32_t first_interval = utc_day * kIntervalsPerDay;
    const std::uint32_t last_interval = first_interval + kIntervalsPerDay - 1;
    std::uint32_t day = get_local_day(time_zone, first_interval);
    proto::DayCounts zero;
    zero.set_day(utc_day);
    // Before ledger version 3, counts had no time of day.
    proto::DayCounts start = find_day_snapshot(store, first_interval).value_or(total);
    if (add_difference(zero, start, utc_day, days)) {
      const std::uint32_t last_day = get_local_day(time_zone, last_interval);
      if (day != last_day) {
        days[day].set_is_approximate(true);
        days[last_day].set_is_approximate(true);
      }
    }
    for (std::uint32_t interval = first_interval + 1; interval <= last_interval; ++interval) {
      if (const std::uint32_t next_day = get_local_day(time_zone, interval); next_day != day) {
        const proto::DayCounts end = find_day_snapshot(store, interval).value_or(total);
        add_difference(std::exchange(start, end), end, std::exchange(day, next_day), days);
      }
    }
    add_difference(start, total, day, days);
  }
  for (auto& [day, counts] : days) {
    counts.set_day(day);
  }
  return days;
}

}  // namespace fleetbrain
