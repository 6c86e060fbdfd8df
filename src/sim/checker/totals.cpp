#include "sim/checker/totals.h"

namespace fleetbrain::sim {
namespace {

constexpr std::size_t kMaxListedViolations = 1000;  // Of each promise.
constexpr std::size_t kPromiseCount = 8;
constexpr Duration kBinResolution = 250ms;
constexpr int kMaxBinCount = 400;

template <typename T>
void add_members(T& sum, const T& other) {
  boost::mp11::mp_for_each<boost::describe::describe_members<T, boost::describe::mod_public>>(
      [&](auto member) { sum.*member.pointer += other.*member.pointer; });
}

template <typename T>
void append_elements(std::vector<T>& output, const std::vector<T>& input) {
  output.insert(output.end(), input.begin(), input.end());
}

}  // namespace

Counters& Counters::operator+=(const Counters& other) {
  add_members(*this, other);
  return *this;
}

Totals::Totals(const RunContext& context)
    : bystanders(context.faults.size()),
      measured_(context.measured),
      bin_length_((measured_.get_length() / kMaxBinCount / kBinResolution + 1) * kBinResolution) {
  bins.resize((measured_.get_length() - 1ns) / bin_length_ + 1);
}

Interval Totals::get_bin_interval(std::size_t index) const {
  const Duration start = measured_.start + static_cast<std::int64_t>(index) * bin_length_;
  return measured_.intersect_with({start, start + bin_length_});
}

void Totals::add_violation(Violation violation) {
  ++fleet.violations;
  violation.time -= measured_.start;
  violations.push_back(std::move(violation));
  if (violations.size() >= 2 * kPromiseCount * kMaxListedViolations) {
    truncate_violations();
  }
}

void Totals::truncate_violations() {
  std::ranges::sort(violations);
  std::map<std::string, std::size_t> counts;
  for (Violation& violation : std::exchange(violations, {})) {
    if (++counts[violation.promise] <= kMaxListedViolations) {
      violations.push_back(std::move(violation));
    }
  }
}

void Totals::merge_from(const Totals& other) {
  for (std::size_t index = 0; index < bins.size(); ++index) {
    bins[index].counters += other.bins[index].counters;
    bins[index].latency += other.bins[index].latency;
  }
  add_members(fleet, other.fleet);
  latency += other.latency;
  plan_age += other.plan_age;
  pick_save_time += other.pick_save_time;
  task_wait += other.task_wait;
  scene_hold += other.scene_hold;
  failover += other.failover;
  observation_bytes += other.observation_bytes;
  time_budget.merge_from(other.time_budget);
  add_members(active, other.active);
  for (std::size_t index = 0; index < bystanders.size(); ++index) {
    bystanders[index].before += other.bystanders[index].before;
    bystanders[index].after += other.bystanders[index].after;
  }
  for (std::size_t index = 0; index < motion.size(); ++index) {
    motion[index] = {
        std::max(motion[index].position_jump_ratio, other.motion[index].position_jump_ratio),
        std::max(motion[index].acceleration_ratio, other.motion[index].acceleration_ratio)};
  }
  for (const auto& [site, counters] : other.active_counters) {
    active_counters[site] += counters;
  }
  for (const auto& [key, count] : other.saved_picks) {
    saved_picks[key] += count;
  }
  for (const auto& [key, counts] : other.lateness) {
    lateness[key].chunk_count += counts.chunk_count;
    lateness[key].late_count += counts.late_count;
  }
  max_recovery = std::max(max_recovery, other.max_recovery);
  max_promised_recovery = std::max(max_promised_recovery, other.max_promised_recovery);
  max_unexcused_fallback = std::max(max_unexcused_fallback, other.max_unexcused_fallback);
  cold_start = std::max(cold_start, other.cold_start);
  append_elements(avoidable_ticks_by_robot, other.avoidable_ticks_by_robot);
  append_elements(violations, other.violations);
  append_elements(errors, other.errors);
  hash += other.hash;
}

}  // namespace fleetbrain::sim
