#pragma once

#include <algorithm>
#include <vector>

#include "fleetbrain/time.h"

namespace fleetbrain::sim {

// Later than every recorded time, and far enough from overflow to add a duration to.
inline constexpr Duration kEndOfTime = Duration::max() / 2;

// Half-open: [start, end).
struct Interval {
  Duration start{};
  Duration end{};

  [[nodiscard]] bool contains_time(Duration time) const { return start <= time && time < end; }
  [[nodiscard]] Duration get_length() const { return std::max(end - start, Duration{}); }
  [[nodiscard]] Interval intersect_with(const Interval& other) const {
    return {std::max(start, other.start), std::min(end, other.end)};
  }
};

// A union of intervals.
class IntervalSet {
 public:
  void add_interval(Interval interval) {
    if (interval.end <= interval.start) {
      return;
    }
    const auto first = std::ranges::lower_bound(intervals_, interval.start, {}, &Interval::end);
    const auto last = std::ranges::upper_bound(intervals_, interval.end, {}, &Interval::start);
    if (first < last) {
      interval = {std::min(interval.start, first->start), std::max(interval.end, last[-1].end)};
    }
    intervals_.insert(intervals_.erase(first, last), interval);
  }

  [[nodiscard]] bool overlaps_with(const Interval& interval) const {
    const auto next = std::ranges::upper_bound(intervals_, interval.start, {}, &Interval::end);
    return next != intervals_.end() && next->start < interval.end;
  }
  [[nodiscard]] bool contains_time(Duration time) const {
    return overlaps_with({time, time + 1ns});
  }
  // The length of the part of `interval` that is in the set.
  [[nodiscard]] Duration get_overlap(const Interval& interval) const {
    Duration length{};
    for (const Interval& member : intervals_) {
      length += member.intersect_with(interval).get_length();
    }
    return length;
  }
  // The end of the last interval that starts before `time`. Requires that there is one.
  [[nodiscard]] Duration get_end_before(Duration time) const {
    return std::ranges::lower_bound(intervals_, time, {}, &Interval::start)[-1].end;
  }

 private:
  std::vector<Interval> intervals_;  // Sorted and disjoint.
};

}  // namespace fleetbrain::sim
