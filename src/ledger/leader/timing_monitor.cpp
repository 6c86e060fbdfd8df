#include "ledger/leader/timing_monitor.h"

#include <algorithm>
#include <numeric>

#include "ledger/state/attempt_traces.h"
#include "ledger/state/task_attempts.h"
#include "protocol/chunk_timing.h"

namespace fleetbrain {
namespace {

// A robot's summary covers a minute, and it sends one every few seconds.
constexpr Duration kMaxSummaryAge = 1min;
constexpr Duration kMaxRankedSummaryAge = 15s;
constexpr std::size_t kSlowRobotCount = 10;
constexpr std::size_t kPeakSampleCount = 10;
constexpr std::int64_t kPeakIntervalMs = 5min / 1ms;
constexpr std::size_t kMaxPeakCount = 24h / 5min;
// No model version has parentheses.
constexpr std::string_view kMixedVersions = "(mixed)";

class CapacitySum {
 public:
  void add_report(const proto::LoadReport& report) {
    // The robots of a brain that cannot serve still need one.
    sample_.set_demand_hz(sample_.demand_hz() + report.demand_hz());
    if (!report.can_serve()) {
      return;
    }
    sample_.set_brain_count(sample_.brain_count() + 1);
    sample_.set_capacity_hz(sample_.capacity_hz() + report.capacity_hz());
    sample_.set_max_brain_capacity_hz(
        std::max<float>(sample_.max_brain_capacity_hz(), report.capacity_hz()));
    if (report.has_busy_fraction() && report.capacity_hz() > 0) {
      busy_hz_ += report.busy_fraction() * report.capacity_hz();
      metered_hz_ += report.capacity_hz();
      sample_.set_busy_fraction(busy_hz_ / metered_hz_);
    }
  }
  [[nodiscard]] const proto::CapacitySample& get_sample() const { return sample_; }

 private:
  proto::CapacitySample sample_;
  float busy_hz_ = 0;
  float metered_hz_ = 0;
};

proto::CapacitySample average_samples(const std::deque<proto::CapacitySample>& samples) {
  proto::CapacitySample mean;
  const auto count = static_cast<float>(samples.size());
  for (const proto::CapacitySample& sample : samples) {
    mean.set_demand_hz(mean.demand_hz() + sample.demand_hz() / count);
    mean.set_capacity_hz(mean.capacity_hz() + sample.capacity_hz() / count);
    mean.set_max_brain_capacity_hz(mean.max_brain_capacity_hz() +
                                   sample.max_brain_capacity_hz() / count);
    mean.set_busy_fraction(mean.busy_fraction() + sample.busy_fraction() / count);
  }
  if (!std::ranges::all_of(samples, &proto::CapacitySample::has_busy_fraction)) {
    mean.clear_busy_fraction();
  }
  mean.set_brain_count(samples.back().brain_count());
  return mean;
}

// The median of each code over the summaries that have it.
std::string compute_median_quantiles(const std::vector<const std::string*>& quantile_lists) {
  std::string medians;
  std::vector<DurationCode> codes;
  for (std::size_t index = 0; index < kQuantileCodeCount && !quantile_lists.empty(); ++index) {
    codes.clear();
    for (const std::string* quantiles : quantile_lists) {
      if ((*quantiles)[index] != 0) {
        codes.push_back(static_cast<DurationCode>((*quantiles)[index]));
      }
    }
    const auto median = codes.begin() + (std::ssize(codes) - 1) / 2;
    std::ranges::nth_element(codes, median);
    medians.push_back(static_cast<char>(codes.empty() ? 0 : *median));
  }
  return medians;
}

}  // namespace

void plan_traces(const LeaderContext& context, const proto::SyncRequest& sync,
                 proto::RobotOperation& plan) {
  if (context.commands.get_ledger_version() < kLedgerVersion5) {
    return;
  }
  const RobotId robot_id{plan.robot_id()};
  const TaskTable& tasks = context.state.get_tasks();
  const proto::Task* current_task = tasks.find_robot_task(robot_id);
  const auto plan_trace = [&](const proto::Outcome& report) {
    // The outcome of the current attempt stores its trace in the same write.
    if (!report.has_trace() ||
        (current_task != nullptr && is_same_attempt(*current_task, report.key()))) {
      return;
    }
    if (const std::optional<proto::Task> task = tasks.find_task(report.key().task_id());
        task && is_new_trace(*task, robot_id, report)) {
      proto::Outcome& entry = *plan.add_traced_attempts();
      *entry.mutable_key() = report.key();
      *entry.mutable_trace() = report.trace();
    }
  };
  std::ranges::for_each(sync.outcomes(), plan_trace);
  if (!sync.withdrawn_attempts().empty()) {
    plan_trace(sync.withdrawn_attempts(0));
  }
}

void TimingMonitor::record_sync(BrainTime now, RobotId robot_id, const proto::SyncRequest& sync) {
  if (sync.has_recent_timings() && sync.recent_timings().ByteSizeLong() <= kMaxTraceBytes) {
    reports_[robot_id] = {now, sync.recent_timings()};
  }
}

void TimingMonitor::record_pick(const proto::Task& task, const proto::AttemptTrace& trace) {
  const auto owner = brain_kinds_.find(
      BrainId{context_.state.get_robots().get_robot(RobotId{task.robot_id()}).owner().brain_id()});
  OwnerKind kind = owner != brain_kinds_.end() ? owner->second : OwnerKind{};
  if (trace.model_versions_size() > 1) {
    kind.back() = kMixedVersions;
  }
  const std::int64_t duration_ms = trace.has_timings()
                                       ? trace.timings().duration_ms()
                                       : to_unix_milliseconds(context_.host.get_wall_time()) -
                                             task.submit_time_ms() - task.assign_delay_ms();
  pick_cycles_[kind].add_sample(std::max<Duration>(1ms * duration_ms, 0ns));
}

proto::CapacitySample TimingMonitor::sample_capacity(BrainTime now) {
  CapacitySum total;
  std::map<std::string, CapacitySum> pools;
  brain_kinds_.clear();
  for (const auto& [report, is_lost, has_path_fault] : context_.placement.get_brain_loads(now)) {
    const BrainId brain_id{report.brain_id()};
    brain_kinds_[brain_id] = {context_.placement.find_brain(brain_id)->zone, report.pool(),
                              report.model_version()};
    if (!is_lost) {
      total.add_report(report);
      pools[report.pool()].add_report(report);
    }
  }
  for (const auto& [pool, sum] : pools) {
    pool_histories_[pool].add_sample(to_unix_milliseconds(context_.host.get_wall_time()),
                                     sum.get_sample());
  }
  return total.get_sample();
}

void TimingMonitor::CapacityHistory::add_sample(std::int64_t time_ms,
                                                const proto::CapacitySample& sample) {
  recent_samples.push_back(sample);
  if (recent_samples.size() < kPeakSampleCount) {
    return;
  }
  proto::CapacitySample mean = average_samples(recent_samples);
  recent_samples.pop_front();
  mean.set_time_ms(time_ms - time_ms % kPeakIntervalMs);
  if (peaks.empty() || peaks.back().time_ms() < mean.time_ms()) {
    peaks.push_back(std::move(mean));
  } else if (mean.demand_hz() >= peaks.back().demand_hz()) {
    mean.set_time_ms(peaks.back().time_ms());
    peaks.back() = std::move(mean);
  }
  if (peaks.size() > kMaxPeakCount) {
    peaks.pop_front();
  }
}

void TimingMonitor::describe_timings(BrainTime now, proto::RobotStatus& status) const {
  if (const auto report = reports_.find(RobotId{status.robot_id()});
      report != reports_.end() && now - report->second.time < kMaxSummaryAge) {
    *status.mutable_recent_timings() = report->second.summary;
  }
}

void TimingMonitor::describe_pick_cycles(proto::SiteStatus& status) const {
  for (const auto& [kind, histogram] : pick_cycles_) {
    proto::PickCycleCounts& cycles = *status.add_pick_cycles();
    const auto& [zone, pool, model_version] = kind;
    cycles.set_zone(zone);
    cycles.set_pool(pool);
    cycles.set_model_version(model_version);
    cycles.mutable_counts()->Add(histogram.counts.begin(), histogram.counts.end());
    cycles.set_sum_s(to_seconds(histogram.sum));
  }
}

void TimingMonitor::describe_site(BrainTime now, proto::SiteStatus& status) const {
  std::vector<std::pair<Duration, RobotId>> ranking;  // With the negated latency.
  std::map<std::string_view, std::vector<const std::string*>> quantile_lists;  // By pool.
  for (const auto& [robot_id, report] : reports_) {
    if (now - report.time < kMaxRankedSummaryAge &&
        report.summary.quantiles().size() >= kQuantileCodeCount) {
      ranking.emplace_back(-get_quantile(report.summary, ChunkPart::kLatency, 99).value_or(0ns),
                           robot_id);
      quantile_lists[context_.state.get_robots().get_robot(robot_id).pool()].push_back(
          &report.summary.quantiles());
    }
  }
  std::vector<std::pair<Duration, RobotId>> slowest(std::min(ranking.size(), kSlowRobotCount));
  std::ranges::partial_sort_copy(ranking, slowest);
  for (const auto& [latency, robot_id] : slowest) {
    status.add_slowest_robots()->set_robot_id(robot_id.value);
  }
  for (const std::string& pool : context_.config->list_pool_names()) {
    proto::PoolTimings& timings = *status.add_pool_timings();
    timings.set_pool(pool);
    timings.mutable_typical_timings()->set_quantiles(
        compute_median_quantiles(quantile_lists[pool]));
    if (const auto history = pool_histories_.find(pool); history != pool_histories_.end()) {
      timings.mutable_capacity_peaks()->Add(history->second.peaks.begin(),
                                            history->second.peaks.end());
    }
  }
}

}  // namespace fleetbrain
