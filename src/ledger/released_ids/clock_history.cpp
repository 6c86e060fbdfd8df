#include "ledger/released_ids/clock_history.h"

#include <algorithm>
#include <cstdlib>

#include "ledger/state/state_records.h"

namespace fleetbrain {
namespace {

// Exceeds the ordinary difference between the clocks of two leaders.
constexpr std::int64_t kResolutionMs = 60'000;
constexpr int kMaxForwardStepCount = 16;
constexpr std::int64_t kMinForwardStepMs = 7'200'000;

// Returns 0 if the site has no pick, or its newest one is purged.
std::int64_t read_newest_pick_time_ms(StateStore& store) {
  const auto site = read_record<proto::SiteRecord>(store, make_key(KeyPrefix::kSite))
                        .value_or(proto::SiteRecord{});
  const auto pick = read_record<proto::Pick>(store, make_key(KeyPrefix::kPick, site.pick_count()));
  return pick ? pick->save_time_ms() : 0;
}

}  // namespace

ClockHistory::ClockHistory(StateStore& store)
    : store_(store),
      record_(read_record<proto::ClockRecord>(store, make_key(KeyPrefix::kClock))
                  .value_or(proto::ClockRecord{})) {
  scan_prefix(store, make_key(KeyPrefix::kClockSetback),
              [this](std::string_view, std::string_view value) {
                setbacks_.push_back(parse_state_record<proto::ClockSetback>(value));
                return true;
              });
}

std::int64_t ClockHistory::get_latest_time_ms(std::int64_t time_ms, std::int64_t now_ms) const {
  std::int64_t latest_time_ms = time_ms;
  for (const proto::ClockSetback& setback : setbacks_) {
    if (time_ms <= setback.min_time_ms() - kResolutionMs ||
        time_ms >= setback.max_time_ms() + kResolutionMs) {
      continue;
    }
    if (setback.has_end_time_ms()) {
      latest_time_ms = std::max(latest_time_ms, setback.end_time_ms());
    } else if (setback.previous_time_ms() - now_ms <= now_ms - time_ms) {
      // now_ms is nearer to previous_time_ms than to time_ms, so time_ms is the likelier error.
      latest_time_ms = std::max(latest_time_ms, now_ms);
    }
  }
  return latest_time_ms;
}

void ClockHistory::record_time(std::int64_t time_ms) {
  if (record_.time_ms() == 0) {
    // The first command of ledger version 4 can itself follow a backward step.
    if (const std::int64_t pick_time_ms = read_newest_pick_time_ms(store_);
        pick_time_ms - time_ms >= kResolutionMs) {
      record_.set_time_ms(pick_time_ms);
    }
  }
  if (std::abs(time_ms - record_.time_ms()) < kResolutionMs) {
    return;
  }
  if (time_ms < record_.time_ms()) {
    add_setbacks(time_ms);
  } else if (record_.time_ms() != 0 && time_ms - record_.time_ms() > kMinForwardStepMs) {
    auto& start_times_ms = *record_.mutable_step_start_times_ms();
    if (start_times_ms.size() == kMaxForwardStepCount) {
      start_times_ms.erase(start_times_ms.begin());
    }
    start_times_ms.Add(record_.time_ms());
  }
  for (std::size_t index = 0; index < setbacks_.size(); ++index) {
    proto::ClockSetback& setback = setbacks_[index];
    if (setback.has_end_time_ms()) {
      continue;
    }
    if (time_ms >= setback.previous_time_ms()) {
      setback.set_end_time_ms(time_ms);
    } else {
      setback.set_min_time_ms(std::min(setback.min_time_ms(), time_ms));
      setback.set_max_time_ms(std::max(setback.max_time_ms(), time_ms));
    }
    store_setback(index);
  }
  record_.set_time_ms(time_ms);
  store_.put_value(make_key(KeyPrefix::kClock), record_.SerializeAsString());
}

// A forward step can have been an error, so a correction may only reach the time before it.
void ClockHistory::add_setbacks(std::int64_t time_ms) {
  auto& times_ms = *record_.mutable_step_start_times_ms();
  times_ms.Add(record_.time_ms());
  for (; !times_ms.empty() && *times_ms.rbegin() - time_ms >= kResolutionMs;
       times_ms.RemoveLast()) {
    proto::ClockSetback& setback = setbacks_.emplace_back();
    setback.set_previous_time_ms(*times_ms.rbegin());
    setback.set_min_time_ms(time_ms);
    setback.set_max_time_ms(time_ms);
  }
}

void ClockHistory::store_setback(std::size_t index) {
  store_.put_value(make_key(KeyPrefix::kClockSetback, index), setbacks_[index].SerializeAsString());
}

}  // namespace fleetbrain
