#pragma once

#include <map>

#include "ledger/state/site_host.h"

// Counts for the days of any time zone. A snapshot of the UTC day's counts is stored before their
// first change in each kCountInterval, so a local day costs two lookups.
namespace fleetbrain {

// Every UTC offset is a multiple of it.
inline constexpr std::chrono::seconds kCountInterval = 15min;

// Ledger version 3. `interval` counts from 1970. Does nothing if the clock has stepped back within
// the day.
void store_day_snapshot(StateStore& store, std::uint32_t interval, const proto::DayCounts& counts);
// Its successor. Returns true if the day has later snapshots, because the clock has stepped back.
// Each change of the counts then needs add_to_later_snapshots.
bool insert_day_snapshot(StateStore& store, std::uint32_t interval, const proto::DayCounts& counts);
// Adds `end` - `start` to the day's snapshots after `interval`.
void add_to_later_snapshots(StateStore& store, std::uint32_t interval,
                            const proto::DayCounts& start, const proto::DayCounts& end);

// `total` has the counts of the UTC day of `hour`, which counts from 1970.
std::uint64_t count_picks_of_hour(StateStore& store, const proto::DayCounts& total,
                                  std::chrono::hours hour);

// `time_zone` is that of a ReadCountsRequest.
std::map<std::uint32_t, proto::DayCounts> convert_to_local_days(
    StateStore& store, const std::map<std::uint32_t, proto::DayCounts>& utc_days,
    const google::protobuf::RepeatedPtrField<proto::UtcOffset>& time_zone);

}  // namespace fleetbrain
