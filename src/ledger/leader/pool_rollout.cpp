#include "ledger/leader/pool_rollout.h"

#include <fmt/core.h>

#include <cmath>

#include "ledger/leader/canary_analysis.h"
#include "ledger/leader/robot_reports.h"
#include "ledger/placement/site_subset.h"
#include "ledger/state/responses.h"
#include "ledger/state/rollout_records.h"
#include "ledger/state/state_records.h"
#include "support/common/default_name.h"

namespace fleetbrain {
namespace {

using proto::Rollout;

// A rollout does not wait for a brain that has been silent this long.
constexpr Duration kModelReportLifetime = 4 * kLoadReportInterval;
// A warm-up takes accelerator time, so only one of this many brains warms up at once.
constexpr std::size_t kLoadingGroupCount = 4;
// A smaller slowdown is within the bias of a cost model, and stops no rollout for lack of capacity.
constexpr double kMinCapacitySlowdown = 1.1;

// Equal at all sites, so that their canaries share brains, and few batches are split by version.
// Fibonacci hashing spreads consecutive ids, which tend to share a rack or a site.
std::uint32_t get_brain_rank(BrainId brain_id) { return (brain_id.value + 1) * 2'654'435'769U; }

bool is_in_progress(const Rollout& rollout) {
  return rollout.state() == Rollout::STATE_LOADING || rollout.state() == Rollout::STATE_CANARY;
}

Error make_conflict(std::string message) {
  return {std::move(message), proto::LedgerResponse::STATUS_CONFLICT};
}

}  // namespace

PoolRollout::PoolRollout(LeaderContext& context, std::string pool)
    : context_(context), pool_(std::move(pool)), stage_time_(context.start_time) {
  select_canaries();
}

const Rollout* PoolRollout::get_rollout() const {
  return find_rollout(context_.state.get_history().get_record(), pool_);
}

const PolicyConfig& PoolRollout::get_policy() const {
  const ClusterConfig& config = *context_.config;
  const auto other =
      std::ranges::find(config.other_pools, decode_default_name(pool_), &PoolConfig::name);
  return other != config.other_pools.end() ? other->policy : config.policy;
}

const std::string& PoolRollout::get_stable_version() const {
  const Rollout* rollout = get_rollout();
  if (rollout == nullptr) {
    return get_policy().version;
  }
  return is_new_version_stable(rollout->state()) ? rollout->new_version() : rollout->old_version();
}

const std::string& PoolRollout::choose_version(RobotId robot_id) const {
  const Rollout* rollout = get_rollout();
  return rollout != nullptr && rollout->state() == Rollout::STATE_CANARY &&
                 canaries_.contains(robot_id)
             ? rollout->new_version()
             : get_stable_version();
}

const std::string& PoolRollout::get_robot_version(RobotId robot_id) const {
  const proto::Task* task = context_.state.get_tasks().find_robot_task(robot_id);
  if (task != nullptr && task->has_model_version()) {
    return get_running_version(*task);
  }
  // A task without a version was assigned before ledger version 3, and so before any rollout.
  const Rollout* rollout = get_rollout();
  return task != nullptr && rollout != nullptr ? rollout->old_version() : choose_version(robot_id);
}

bool PoolRollout::can_be_canary(const proto::RobotRecord& robot) const {
  return robot.pool() == pool_ && robot.boot_count() > 0 && !has_released_sdk(robot) &&
         !robot.is_disabled();
}

std::vector<RobotId> PoolRollout::list_robots() const {
  std::vector<std::pair<std::uint32_t, RobotId>> ranks;
  for (const auto& [robot_id, robot] : context_.state.get_robots().get_robots()) {
    if (can_be_canary(robot) && robot.owner().epoch() != 0 &&
        robot.presence().offline_since_ms() == 0) {
      ranks.emplace_back(get_brain_rank(BrainId{robot.owner().brain_id()}), robot_id);
    }
  }
  std::ranges::sort(ranks);
  std::vector<RobotId> robot_ids(ranks.size());
  std::ranges::transform(ranks, robot_ids.begin(), [](const auto& rank) { return rank.second; });
  return robot_ids;
}

void PoolRollout::select_canaries() {
  const Rollout* rollout = get_rollout();
  canaries_.clear();
  task_versions_.clear();
  if (rollout == nullptr) {
    return;
  }
  const std::vector<RobotId> robot_ids = list_robots();
  robot_count_ = robot_ids.size();
  const std::size_t percent =
      rollout->state() == Rollout::STATE_CANARY
          ? rollout->plan().stage_percents(static_cast<int>(rollout->stage_index()))
          : 0;
  for (const RobotId robot_id : robot_ids) {
    if (100 * canaries_.size() < percent * robot_count_) {
      canaries_.insert(robot_id);
    }
    if (context_.state.get_tasks().find_robot_task(robot_id) != nullptr) {
      task_versions_.insert(get_robot_version(robot_id));
    }
  }
}

std::vector<BrainId> PoolRollout::list_cold_brains(BrainTime now,
                                                   const std::string& version) const {
  std::vector<BrainId> brain_ids;
  for (const auto& [brain_id, brain] : brains_) {
    if (now - brain.report_time < kModelReportLifetime && brain.report.can_serve() &&
        std::ranges::count(brain.report.models().warm_versions(), version) == 0) {
      brain_ids.push_back(brain_id);
    }
  }
  std::ranges::sort(brain_ids, {}, get_brain_rank);
  return brain_ids;
}

proto::ModelDirective PoolRollout::handle_load_report(BrainTime now,
                                                      const proto::LoadReport& report) {
  const BrainId brain_id{report.brain_id()};
  Brain& brain = brains_[brain_id];
  brain.report = report;
  brain.report_time = now;
  if (report.models().batch_count() == 0) {
    brain.stable_capacity_hz = report.capacity_hz();
  }
  proto::ModelDirective directive;
  directive.set_leader_term(context_.term);
  directive.set_stable_version(get_stable_version());
  const Rollout* rollout = get_rollout();
  if (rollout == nullptr) {
    return directive;
  }
  if (const proto::ModelReport& models = report.models(); models.rollout_id() == rollout->id()) {
    if (models.has_stop()) {
      stop_rollout(now, models.stop().reason(), models.stop().aborts_tasks());
    } else if (models.batch_count() > 0 && is_in_progress(*rollout)) {
      check_slowdown(now);
    }
  }
  directive.set_rollout_id(rollout->id());
  if (rollout->has_stop()) {
    *directive.mutable_stop() = rollout->stop();
  }
  if (rollout->state() == Rollout::STATE_LOADING && !brain.may_load) {
    const std::vector<BrainId> cold_ids = list_cold_brains(now, rollout->new_version());
    const std::size_t index = std::ranges::find(cold_ids, brain_id) - cold_ids.begin();
    brain.may_load = index == cold_ids.size() || index * kLoadingGroupCount < brains_.size();
    if (!brain.may_load) {
      return directive;
    }
  }
  directive.set_is_candidate(!is_new_version_stable(rollout->state()));
  directive.set_other_version(directive.is_candidate() ? rollout->new_version()
                                                       : rollout->old_version());
  directive.set_is_serving(rollout->state() == Rollout::STATE_CANARY ||
                           task_versions_.contains(directive.other_version()));
  return directive;
}

void PoolRollout::record_invalid_chunk(RobotId robot_id) {
  if (!canaries_.empty()) {
    refusing_robots_.emplace(robot_id, canaries_.contains(robot_id));
  }
}

PoolRollout::Slowdown PoolRollout::sum_slowdown(BrainTime now) const {
  Slowdown slowdown;
  double demand_hz = 0;
  double capacity_hz = 0;
  for (const auto& [brain_id, brain] : brains_) {
    const proto::ModelReport& models = brain.report.models();
    if (models.rollout_id() == get_rollout()->id() && models.batch_count() > 0) {
      slowdown.batch_count += models.batch_count();
      slowdown.log_sum += models.log_slowdown_sum();
    }
    if (now - brain.report_time < kModelReportLifetime && brain.stable_capacity_hz > 0) {
      demand_hz += brain.report.demand_hz();
      capacity_hz += brain.stable_capacity_hz;
    }
  }
  slowdown.stable_load = capacity_hz > 0 ? demand_hz / capacity_hz : 0;
  return slowdown;
}

// A slow version also delays the other robots of its brains, so it does not finish its tasks.
void PoolRollout::check_slowdown(BrainTime now) {
  const Slowdown slowdown = sum_slowdown(now);
  const double factor = compute_min_slowdown(slowdown.batch_count, slowdown.log_sum);
  const std::uint32_t max_percent = get_rollout()->plan().max_slowdown_percent();
  const bool exceeds_limit = factor > 1 + max_percent / 100.0;
  if (exceeds_limit || (factor > kMinCapacitySlowdown && factor * slowdown.stable_load > 1)) {
    const double mean = slowdown.log_sum / static_cast<double>(slowdown.batch_count);
    stop_rollout(now,
                 fmt::format("its batches take {:.0f}% longer, and {}", 100 * std::expm1(mean),
                             exceeds_limit ? fmt::format("max_slowdown_percent is {}", max_percent)
                                           : fmt::format("the pool is at {:.0f}% of its capacity",
                                                         100 * slowdown.stable_load)),
                 /*aborts_tasks=*/true);
  }
}

void PoolRollout::check_failure_rates(BrainTime now) {
  const auto check_rate = [&](std::string_view subject, FailureSample canary,
                              FailureSample baseline) {
    canary.total_count = std::max(canary.total_count, canary.failure_count);
    baseline.total_count = std::max(baseline.total_count, baseline.failure_count);
    if (has_higher_failure_rate(canary, baseline)) {
      return fmt::format("{} of {} {}, against {} of {} with the old version", canary.failure_count,
                         canary.total_count, subject, baseline.failure_count, baseline.total_count);
    }
    return std::string();
  };
  const std::size_t refusing_count =
      std::ranges::count_if(refusing_robots_, [](const auto& entry) { return entry.second; });
  if (const std::string reason =
          check_rate("robots refused chunks", {refusing_count, canaries_.size()},
                     {refusing_robots_.size() - refusing_count, robot_count_ - canaries_.size()});
      !reason.empty()) {
    return stop_rollout(now, reason, /*aborts_tasks=*/true);
  }
  const Rollout& rollout = *get_rollout();
  if (const std::string reason =
          check_rate("attempts failed",
                     {rollout.new_counts().failed_count(), count_attempts(rollout.new_counts())},
                     {rollout.old_counts().failed_count(), count_attempts(rollout.old_counts())});
      !reason.empty()) {
    stop_rollout(now, reason, /*aborts_tasks=*/false);
  }
}

std::string PoolRollout::find_pending_condition(BrainTime now, const Rollout& rollout) const {
  const std::string& version =
      is_in_progress(rollout) ? rollout.new_version() : rollout.old_version();
  if (const std::vector<BrainId> brain_ids = list_cold_brains(now, version); !brain_ids.empty()) {
    return fmt::format("{} to be warm on brain {}{}", decode_default_name(version),
                       brain_ids.front().value, brain_ids.size() > 1 ? " and others" : "");
  }
  if (now - context_.start_time < kModelReportLifetime ||
      (robot_count_ > 0 && std::ranges::none_of(brains_, [&](const auto& entry) {
         return now - entry.second.report_time < kModelReportLifetime &&
                entry.second.report.can_serve();
       }))) {
    return "the reports of serving brains";
  }
  if (rollout.state() != Rollout::STATE_CANARY) {
    return {};
  }
  const proto::RolloutPlan& plan = rollout.plan();
  if (const Duration remainder = stage_time_ + plan.stage_duration_ms() * 1ms - now;
      remainder > 0s) {
    return fmt::format("{:.0f} s more in this stage", std::ceil(to_seconds(remainder)));
  }
  const std::uint64_t attempt_count =
      count_attempts(rollout.new_counts()) - rollout.stage_start_attempt_count();
  if (attempt_count >= plan.min_attempt_count()) {
    return {};
  }
  // An offline robot counts, because it can return.
  if (std::ranges::any_of(context_.state.get_robots().get_robots(),
                          [this](const auto& entry) { return can_be_canary(entry.second); })) {
    return fmt::format("{} more attempts by canary robots",
                       plan.min_attempt_count() - attempt_count);
  }
  const bool is_stable_elsewhere = std::ranges::any_of(brains_, [&](const auto& entry) {
    const proto::ModelReport& models = entry.second.report.models();
    return models.rollout_id() == rollout.id() && models.is_stable_elsewhere();
  });
  return is_stable_elsewhere ? ""
                             : "another site to complete, because no robot here can be a canary "
                               "and min_attempts is above 0";
}

void PoolRollout::advance_rollout(BrainTime now) {
  const Rollout* rollout = get_rollout();
  select_canaries();
  if (rollout == nullptr || rollout->state() == Rollout::STATE_COMPLETE ||
      rollout->state() == Rollout::STATE_ROLLED_BACK) {
    return;
  }
  if (rollout->state() == Rollout::STATE_CANARY) {
    check_failure_rates(now);
  }
  if (!find_pending_condition(now, *rollout).empty()) {
    return;
  }
  Rollout next = *rollout;
  next.set_revision(next.revision() + 1);
  if (next.state() != Rollout::STATE_CANARY) {
    next.set_state(is_in_progress(next) ? Rollout::STATE_CANARY : Rollout::STATE_ROLLED_BACK);
  } else if (std::cmp_less(next.stage_index() + 1, next.plan().stage_percents_size())) {
    next.set_stage_index(next.stage_index() + 1);
  } else {
    next.set_state(Rollout::STATE_COMPLETE);
  }
  commit_step(std::move(next));
}

Rollout PoolRollout::plan_rollback(BrainTime now) const {
  Rollout next = *get_rollout();
  next.set_revision(next.revision() + 1);
  const bool needs_old_version = is_new_version_stable(next.state());
  next.set_state(Rollout::STATE_ROLLING_BACK);
  if (!needs_old_version || find_pending_condition(now, next).empty()) {
    next.set_state(Rollout::STATE_ROLLED_BACK);
  }
  return next;
}

void PoolRollout::stop_rollout(BrainTime now, const std::string& reason, bool aborts_tasks) {
  const Rollout& rollout = *get_rollout();
  if ((rollout.has_stop() || rollout.state() == Rollout::STATE_ROLLED_BACK) &&
      (rollout.stop().aborts_tasks() || !aborts_tasks)) {
    return;
  }
  Rollout next = plan_rollback(now);
  next.mutable_stop()->set_rollout_id(next.id());
  next.mutable_stop()->set_reason(reason);
  next.mutable_stop()->set_aborts_tasks(aborts_tasks);
  commit_step(std::move(next));
}

// A step that is skipped is planned again at the next report or the next call of advance_rollout.
void PoolRollout::commit_step(Rollout rollout) {
  if (pending_commit_count_ == 0) {
    proto::Operation operation;
    *operation.mutable_set_rollout() = std::move(rollout);
    commit_rollout(operation);
  }
}

void PoolRollout::commit_rollout(const proto::Operation& operation, LedgerCallback callback) {
  ++pending_commit_count_;
  context_.commands.submit_operation(
      operation,
      [this, callback = std::move(callback)](BrainTime now, const proto::LedgerResponse& result) {
        --pending_commit_count_;
        if (is_ok(result)) {
          stage_time_ = now;
          refusing_robots_.clear();
          for (auto& entry : brains_) {
            entry.second.may_load = false;
          }
          select_canaries();
        }
        if (callback) {
          callback(now, result);
        }
      });
}

Result<std::optional<Rollout>> PoolRollout::plan_start(const proto::ModelRequest& request) const {
  const Rollout& current = get_rollout() != nullptr ? *get_rollout() : Rollout::default_instance();
  const std::string& version = request.version();
  const bool is_rolling_back = current.state() == Rollout::STATE_ROLLING_BACK;
  const bool has_same_id = current.id() != 0 && current.id() == request.rollout_id();
  if (has_same_id || is_in_progress(current)
          ? version == current.new_version()
          : version == get_stable_version() && !is_rolling_back) {
    return {std::nullopt};
  }
  if (has_same_id) {
    return make_conflict(fmt::format("id={} names the rollout of version={}", current.id(),
                                     decode_default_name(current.new_version())));
  }
  if (is_in_progress(current)) {
    return make_conflict(fmt::format("the rollout of version={} is in progress; roll it back first",
                                     decode_default_name(current.new_version())));
  }
  if (!get_policy().has_version(version)) {
    return make_conflict(
        fmt::format("the leader's configuration does not declare version={}; add "
                    "[policy.versions.NAME] to every brain's file, and run `config reload`",
                    decode_default_name(version)));
  }
  Rollout next = current;
  next.set_state(Rollout::STATE_COMPLETE);  // Ends a rollback whose version does not load.
  if (version != get_stable_version()) {
    for (const std::string& used_version : task_versions_) {
      if (used_version != version && used_version != get_stable_version()) {
        return Error{fmt::format("tasks still run version={}", decode_default_name(used_version)),
                     proto::LedgerResponse::STATUS_OVERLOADED};
      }
    }
    const auto time_ms =
        static_cast<std::uint64_t>(to_unix_milliseconds(context_.host.get_wall_time()));
    next.Clear();
    next.set_pool(pool_);
    next.set_id(request.rollout_id() != 0 ? request.rollout_id()
                                          : std::max(time_ms, current.id() + 1));
    next.set_state(Rollout::STATE_LOADING);
    next.set_old_version(get_stable_version());
    next.set_new_version(version);
    *next.mutable_plan() = request.plan();
  }
  next.set_revision(current.revision() + 1);
  return {next};
}

Result<std::optional<Rollout>> PoolRollout::plan_request(BrainTime now,
                                                         const proto::ModelRequest& request) const {
  if (request.action() == proto::ModelRequest::ACTION_START_ROLLOUT) {
    return plan_start(request);
  }
  if (request.action() != proto::ModelRequest::ACTION_ROLL_BACK) {
    return {std::nullopt};
  }
  const Rollout* rollout = get_rollout();
  if (rollout == nullptr || rollout->new_version() != request.version()) {
    return make_conflict(fmt::format("the pool's newest rollout is not that of version={}",
                                     decode_default_name(request.version())));
  }
  if (!is_in_progress(*rollout) && rollout->state() != Rollout::STATE_COMPLETE) {
    return {std::nullopt};
  }
  if (!is_in_progress(*rollout) && !get_policy().has_version(rollout->old_version())) {
    return make_conflict(fmt::format("the leader's configuration no longer declares version={}",
                                     decode_default_name(rollout->old_version())));
  }
  return {plan_rollback(now)};
}

proto::ModelStatus PoolRollout::get_status(BrainTime now) const {
  proto::ModelStatus status;
  status.set_pool(pool_);
  status.set_stable_version(get_stable_version());
  std::map<std::string, std::uint32_t> robot_counts = {{get_stable_version(), 0}};
  for (const std::string& version : get_policy().list_versions()) {
    robot_counts[version] = 0;
  }
  for (const RobotId robot_id : list_robots()) {
    ++robot_counts[get_robot_version(robot_id)];
  }
  for (const auto& [name, robot_count] : robot_counts) {
    proto::VersionStatus& version = *status.add_versions();
    version.set_name(name);
    version.set_robot_count(robot_count);
    version.set_warm_brain_count(
        static_cast<std::uint32_t>(std::ranges::count_if(brains_, [&](const auto& entry) {
          return now - entry.second.report_time < kModelReportLifetime &&
                 std::ranges::count(entry.second.report.models().warm_versions(), version.name());
        })));
  }
  if (const Rollout* rollout = get_rollout()) {
    *status.mutable_rollout() = *rollout;
    if (is_in_progress(*rollout) || rollout->state() == Rollout::STATE_ROLLING_BACK) {
      status.set_pending_condition(find_pending_condition(now, *rollout));
    }
    if (const Slowdown slowdown = sum_slowdown(now); slowdown.batch_count > 0) {
      status.set_slowdown_percent(static_cast<float>(
          100 * std::expm1(slowdown.log_sum / static_cast<double>(slowdown.batch_count))));
    }
  }
  return status;
}

}  // namespace fleetbrain
