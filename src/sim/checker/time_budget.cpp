#include "sim/checker/time_budget.h"

namespace fleetbrain::sim {
namespace {

constexpr std::size_t kSlowSubjectCount = 10;
// In the order of TimePart.
constexpr auto kPartNames = std::to_array<const char*>({
    "Active arms: capture and encoding",
    "Active arms: uplink",
    "Active arms: decoding",
    "Active arms: queue",
    "Active arms: model",
    "Active arms: downlink",
    "Active arms: observation to arrival",
    "Active arms: arrival to start",
    "Idle arms: observation to arrival",
    "Idle arms: arrival to start",
    "Active arms: start to the next chunk's start",
    "A period of fallback, of any cause",
    "Power-on to the first grant",
    "Power-on to the first chunk",
    "Link back to the first chunk",
    "Owner killed to the next owner's first chunk",
    "Owner paused to the next owner's first chunk",
    "Owner partitioned to the next owner's first chunk",
    "WAN lost to the next owner's first chunk",
    "Owner preempted to the next owner's first chunk",
    "End of a further brain's warm-up to its first chunk",
});
static_assert(kPartNames.size() == static_cast<std::size_t>(TimePart::kCount));

SlowSubject summarize_latencies(std::string name, const CoarseHistogram& latencies) {
  return {latencies.get_quantile_ms(0.99), latencies.get_quantile_ms(0.5), latencies.get_count(),
          std::move(name)};
}

std::vector<SlowSubject> keep_slowest(std::vector<SlowSubject> subjects) {
  std::erase_if(subjects, [](const SlowSubject& subject) { return subject.chunk_count == 0; });
  std::ranges::sort(subjects, std::greater{});
  subjects.resize(std::min(subjects.size(), kSlowSubjectCount));
  return subjects;
}

}  // namespace

void TimeBudgetTotals::add_sample(TimePart part, Duration duration, const std::string& subject) {
  auto& [durations, last] = parts_.at(static_cast<std::size_t>(part));
  durations.add_sample(duration);
  if (std::tie(duration, subject) > std::tie(last.first, last.second)) {
    last = {duration, subject};
  }
}

void TimeBudgetTotals::add_brain_chunk(std::uint32_t brain, Duration start_time,
                                       std::optional<Duration> latency) {
  Brain& entry = brains_[brain];
  entry.first_chunk_time = std::min(entry.first_chunk_time, start_time);
  if (latency) {
    entry.latencies.add_sample(*latency);
  }
}

void TimeBudgetTotals::add_robot_latencies(std::string robot, const CoarseHistogram& latencies) {
  robots_.push_back(summarize_latencies(std::move(robot), latencies));
}

void TimeBudgetTotals::merge_from(const TimeBudgetTotals& other) {
  for (std::size_t index = 0; index < parts_.size(); ++index) {
    parts_[index].durations += other.parts_[index].durations;
    parts_[index].last = std::max(parts_[index].last, other.parts_[index].last);
  }
  for (const auto& [brain, entry] : other.brains_) {
    brains_[brain].latencies += entry.latencies;
    add_brain_chunk(brain, entry.first_chunk_time, std::nullopt);
  }
  robots_.insert(robots_.end(), other.robots_.begin(), other.robots_.end());
}

std::optional<Duration> TimeBudgetTotals::find_first_chunk_time(std::uint32_t brain) const {
  const auto entry = brains_.find(brain);
  return entry == brains_.end() ? std::nullopt : std::optional(entry->second.first_chunk_time);
}

TimeBudget TimeBudgetTotals::make_budget() const {
  TimeBudget budget{.slowest_robots = keep_slowest(robots_)};
  for (std::size_t index = 0; index < parts_.size(); ++index) {
    if (const auto& [durations, last] = parts_[index]; durations.get_count() > 0) {
      budget.parts.push_back({kPartNames.at(index), durations.get_count(),
                              durations.get_quantile_ms(0.5), durations.get_quantile_ms(0.9),
                              durations.get_quantile_ms(0.99), to_milliseconds(last.first),
                              last.second});
    }
  }
  std::vector<SlowSubject> brains;
  brains.reserve(brains_.size());
  for (const auto& [brain, entry] : brains_) {
    brains.push_back(summarize_latencies(format_brain_name(brain), entry.latencies));
  }
  budget.slowest_brains = keep_slowest(std::move(brains));
  return budget;
}

}  // namespace fleetbrain::sim
