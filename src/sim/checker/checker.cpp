#include "sim/checker/checker.h"

#include <fmt/format.h>

#include <atomic>
#include <future>
#include <map>

#include "sim/checker/pool_contexts.h"
#include "sim/checker/purge_check.h"
#include "sim/checker/refusal_check.h"
#include "sim/checker/report_builder.h"
#include "sim/checker/retry_check.h"
#include "sim/checker/robot_checks.h"
#include "sim/checker/rollout_check.h"
#include "sim/checker/site_check.h"
#include "sim/checker/task_progress_check.h"
#include "sim/checker/task_wait.h"
#include "sim/checker/unplaced_item_check.h"
#include "support/common/check.h"

namespace fleetbrain::sim {
namespace {

// A robot cannot tell who delayed one chunk. P5 is breached when a brain's chunks are late as a
// rule: within one kLatenessWindow, more than kMaxLateFraction of them plus kLateCountMargin.
constexpr double kMaxLateFraction = 0.05;
constexpr double kLateCountMargin = 10;
constexpr std::uint64_t kMinLatenessSampleCount = 100;

// Holds the events of one shard in memory at a time.
class ShardChecker {
 public:
  ShardChecker(const RunContext& context, const PoolContexts& pools, const HistorySource& history)
      : context_(context), pools_(pools), history_(history) {}

  // Checks shards until none is left. Several threads may call it at once.
  Result<Totals> check_shards() {
    Totals totals(context_);
    // Site shards go first, because the largest of them takes the longest.
    for (std::uint32_t index = next_index_++; index < kRunShard; index = next_index_++) {
      const std::uint32_t shard = (index + kRobotShardCount) % kRunShard;
      const Result<std::uint64_t> hash =
          shard < kRobotShardCount ? check_robots(shard, totals) : check_sites(shard, totals);
      RETURN_IF_ERROR(hash);
      totals.hash += *hash;
    }
    return totals;
  }

 private:
  Result<std::uint64_t> check_robots(std::uint32_t shard, Totals& totals) const {
    std::map<std::uint32_t, RobotEvents> robots;
    Result<std::uint64_t> hash = read_events(history_, shard, [&](const Event& event) {
      std::visit(
          [&](const auto& value) {
            if constexpr (requires { value.robot; }) {
              robots[value.robot].add_event(event);
            }
          },
          event);
    });
    RETURN_IF_ERROR(hash);
    for (auto& [index, events] : robots) {
      if (!events.power_ons.empty()) {
        const RunContext& context = pools_.get_context(context_.get_pool(events.power_ons.front()));
        check_robot(RobotHistory(context, index, std::move(events)), totals);
      } else if (!events.tick_runs.empty()) {
        return Error{fmt::format("the history has ticks of robot={} but no power-on", index)};
      }
    }
    return hash;
  }

  void check_robot(const RobotHistory& robot, Totals& totals) const {
    totals.fleet.robots += robot.robot < context_.robots.size() ? 1 : 0;
    const Availability& availability = pools_.get_availability(robot.context.pool);
    check_motion_safety(robot, totals);
    check_takeovers(robot, totals);
    check_video_references(robot, totals);
    check_recovery(robot, availability, totals);
    check_input_isolation(robot, availability, totals);
    check_version_quarantines(robot, totals);
    check_traces(robot, totals);
    measure_ticks(robot, totals);
    measure_failovers(robot, totals);
    measure_time_budget(robot, totals);
    measure_exchanges(robot, totals);
  }

  Result<std::uint64_t> check_sites(std::uint32_t shard, Totals& totals) const {
    std::map<std::uint32_t, SiteEvents> sites;
    bool has_id_reuse = false;
    Result<std::uint64_t> hash = read_events(history_, shard, [&](Event& event) {
      if (const auto* submit = std::get_if<SubmitEvent>(&event)) {
        sites[submit->site].tasks[submit->task_id].submits.push_back(*submit);
      } else if (const auto* read = std::get_if<TaskReadEvent>(&event)) {
        sites[read->site].tasks[read->task_id].reads.push_back(*read);
      } else if (const auto* step = std::get_if<PickEvent>(&event)) {
        sites[step->site].tasks[step->task_id].steps.push_back(*step);
      } else if (const auto* resolve = std::get_if<ResolveEvent>(&event)) {
        sites[resolve->site].tasks[resolve->task_id].resolves.push_back(*resolve);
      } else if (const auto* purge = std::get_if<PurgeEvent>(&event)) {
        sites[purge->site].tasks[purge->task_id].purges.push_back(*purge);
      } else if (std::holds_alternative<IdReuseEvent>(event)) {
        has_id_reuse = true;
      } else if (const auto* reset = std::get_if<LedgerResetEvent>(&event)) {
        sites[reset->site].resets.push_back(*reset);
      } else if (const auto* resume = std::get_if<ResumeEvent>(&event)) {
        sites[resume->site].resumes.push_back(*resume);
      } else if (auto* event_page = std::get_if<EventPageEvent>(&event)) {
        sites[event_page->site].event_pages.push_back(std::move(*event_page));
      } else if (auto* page = std::get_if<FeedPageEvent>(&event)) {
        sites[page->site].feed_pages.push_back(std::move(*page));
      }
    });
    RETURN_IF_ERROR(hash);
    if (has_id_reuse && context_.history_version < 4) {
      return Error{
          "the history is of release 0.4.0, in which an id_reuse event began a new task; check it "
          "with that release"};
    }
    for (auto& [site, events] : sites) {
      check_refused_writes(context_, site, events, totals);
      resolve_purged_tasks(events);
      check_site(context_, site, events, totals);
      check_purges(context_, site, events, totals);
      check_event_feed(context_, site, events, totals);
      check_retries(context_, site, events, totals);
      check_task_progress(context_, site, events, totals);
      for (const std::string& pool : list_pool_names(*context_.scenario)) {
        check_unplaced_items(pools_.get_context(pool), pools_.get_availability(pool), events,
                             totals);
      }
      measure_task_waits(context_, events, totals);
    }
    return hash;
  }

  const RunContext& context_;
  const PoolContexts& pools_;
  const HistorySource& history_;
  std::atomic<std::uint32_t> next_index_ = 0;
};

void check_lateness(const RunContext& context, Totals& totals) {
  for (const auto& [key, lateness] : totals.lateness) {
    const auto& [brain, window] = key;
    if (lateness.chunk_count >= kMinLatenessSampleCount &&
        static_cast<double>(lateness.late_count) >
            kLateCountMargin + kMaxLateFraction * static_cast<double>(lateness.chunk_count)) {
      totals.add_violation({.time = context.warmup_start + window * kLatenessWindow,
                            .promise = "P5",
                            .message = fmt::format("brain={} sent {} late chunks of {} within {} s",
                                                   brain, lateness.late_count, lateness.chunk_count,
                                                   to_seconds(kLatenessWindow))});
    }
  }
}

void check_run(const RunContext& context, Totals& totals) {
  check_lateness(context, totals);
  check_rollout_outcomes(context, totals);
  for (const auto& [time, promise, message] : context.violations) {
    totals.add_violation({.time = time, .promise = promise, .message = message});
  }
  totals.errors.insert(totals.errors.end(), context.errors.begin(), context.errors.end());
  if (totals.fleet.robots != context.robots.size()) {
    totals.errors.push_back(fmt::format("the history holds {} of the scenario's {} robots",
                                        totals.fleet.robots, context.robots.size()));
  }
  totals.hash += context.hash;
}

}  // namespace

Result<Report> check_history(const Scenario& scenario, const HistorySource& history,
                             unsigned thread_count) {
  Result<RunContext> context = load_run_context(scenario, history);
  RETURN_IF_ERROR(context);
  Result<FleetActivity> activity = load_fleet_activity(history, thread_count);
  RETURN_IF_ERROR(activity);
  context->activity = *std::move(activity);
  context->history_version = history.get_version();
  const PoolContexts pools(*context);
  ShardChecker checker(*context, pools, history);
  std::vector<std::future<Result<Totals>>> workers;
  for (unsigned index = 1; index < thread_count; ++index) {
    workers.push_back(std::async(std::launch::async, [&] { return checker.check_shards(); }));
  }
  Result<Totals> totals = checker.check_shards();
  RETURN_IF_ERROR(totals);
  for (auto& worker : workers) {
    const Result<Totals> worker_totals = worker.get();
    RETURN_IF_ERROR(worker_totals);
    totals->merge_from(*worker_totals);
  }
  check_run(*context, *totals);
  return build_report(*context, pools, *std::move(totals));
}

}  // namespace fleetbrain::sim
