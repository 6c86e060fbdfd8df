#include "ledger/leader/rollout_controller.h"

#include <fmt/format.h>

#include <ranges>

#include "config/pools.h"
#include "ledger/placement/site_subset.h"
#include "ledger/state/model_records.h"
#include "ledger/state/responses.h"
#include "protocol/rollout_order.h"
#include "protocol/sync_delays.h"

namespace fleetbrain {
namespace {

using proto::LedgerResponse;

// A robot can decline a move, and must then work on the version that it has.
constexpr Duration kMaxClaimDelay = 3 * kSyncInterval;

const PolicyConfig* find_policy(const ClusterConfig& config, const std::string& pool) {
  if (pool == config.pool_name) {
    return &config.policy;
  }
  const auto entry = config.other_pools.find(pool);
  return entry != config.other_pools.end() ? &entry->second.policy : nullptr;
}

Result<proto::Rollout> plan_approval(proto::Rollout rollout, const proto::Rollout& expected) {
  if (rollout.id() == 0 || rollout.id() != expected.id() ||
      expected.stage_index() > rollout.stage_index()) {
    return Error{fmt::format("rollout id={} has not reached stage={} at this site", expected.id(),
                             expected.stage_index())};
  }
  if (is_rollout_stopped(rollout)) {
    return Error{"the rollout has been rolled back: " + rollout.stop_reason()};
  }
  if (expected.stage_index() == rollout.stage_index() && is_rollout_running(rollout)) {
    rollout.set_stage_index(rollout.stage_index() + 1);
  }
  return rollout;
}

Result<proto::Rollout> plan_rollback(proto::Rollout rollout, const std::string& version) {
  if (rollout.id() == 0 || rollout.new_version() != version) {
    return Error{rollout.id() == 0 ? "the pool has had no rollout"
                                   : fmt::format("the newest rollout is of version {}, not {}",
                                                 rollout.new_version(), version)};
  }
  if (!is_rollout_stopped(rollout)) {
    rollout.set_stop_reason(kManualStopReason);
  }
  return rollout;
}

}  // namespace

const proto::PoolModel& RolloutController::get_model(const std::string& pool) const {
  return get_pool_model(context_.state.get_history().get_record(), pool);
}

bool RolloutController::is_declared(const std::string& pool, const std::string& version) const {
  const PolicyConfig* policy = find_policy(*context_.config, pool);
  return policy != nullptr && policy->versions.contains(version);
}

bool RolloutController::is_active(const std::string& pool) const {
  const proto::Rollout& rollout = get_model(pool).rollout();
  return rollout.id() != 0 && is_declared(pool, get_stable_version(rollout));
}

RolloutController::Pool* RolloutController::find_active_pool(BrainTime now,
                                                             const std::string& pool) {
  if (!is_active(pool)) {
    return nullptr;
  }
  const auto entry = pools_.find(pool);
  return entry != pools_.end()
             ? &entry->second
             : &pools_.emplace(pool, Pool{PoolRollout(now, context_.site_id)}).first->second;
}

std::vector<RolloutBrain> RolloutController::list_brains(BrainTime now,
                                                         const std::string& pool) const {
  const SiteConfig* site = context_.config->find_site(context_.site_id);
  std::vector<RolloutBrain> brains;
  for (BrainLoad& load : context_.placement.get_brain_loads(now)) {
    if (!load.is_lost && load.report.pool() == pool) {
      const BrainConfig& brain = *context_.placement.find_brain(BrainId{load.report.brain_id()});
      brains.push_back({brain.id, brain.zone, site != nullptr && brain.zone == site->home_zone,
                        brain.rack, std::move(load.report), load.has_path_fault});
    }
  }
  return brains;
}

void RolloutController::commit_rollout(const std::string& pool, const proto::Rollout& rollout,
                                       bool& is_committing) {
  if (context_.commands.get_ledger_version() < kLedgerVersion5 ||
      std::exchange(is_committing, true)) {
    return;
  }
  proto::Operation operation;
  operation.mutable_merge_rollout()->set_pool(pool);
  *operation.mutable_merge_rollout()->mutable_rollout() = rollout;
  context_.commands.submit_operation(
      operation, [&is_committing](BrainTime, const LedgerResponse&) { is_committing = false; });
}

void RolloutController::exchange_rollout(BrainTime now, const proto::LoadReport& report,
                                         proto::LoadReportReply& reply,
                                         QuarantineList& quarantines) {
  const std::string& name = report.pool();
  if (report.has_model() && context_.config->has_pool(name) &&
      is_more_advanced(report.model().rollout(), get_model(name).rollout())) {
    commit_rollout(name, report.model().rollout(), adoptions_[name]);
  }
  Pool* pool = find_active_pool(now, name);
  if (pool == nullptr) {
    return;
  }
  if (now >= pool->next_plan_time) {
    pool->next_plan_time = now + kLoadReportInterval * 9 / 10;
    if (const auto next = pool->rollout.update_plan(now, get_model(name), list_brains(now, name),
                                                    context_.config->get_pool(name).control)) {
      commit_rollout(name, *next, pool->is_committing);
    }
    if (const std::string version = pool->rollout.get_removed_version(); !version.empty()) {
      quarantines.end_version_quarantines(now, context_.state.get_robots(), name, version);
    }
  }
  pool->rollout.fill_directive(get_model(name).rollout(), report, *reply.mutable_model());
}

void RolloutController::set_version_goal(BrainTime now, RobotId robot_id, const std::string& name,
                                         const proto::Task* task, bool is_refused) {
  VersionGoal goal;
  Pool* pool = find_active_pool(now, name);
  if (pool != nullptr) {
    pool->rollout.record_robot(now, robot_id);
    goal = {pool->rollout.get_robot_version(robot_id), /*allows_move=*/true};
  }
  if (task != nullptr) {
    const std::string version =
        task->model_versions().empty() ? "" : *task->model_versions().rbegin();
    goal = pool != nullptr && pool->rollout.is_aborted(version, is_refused)
               ? VersionGoal{pool->rollout.get_old_version(), /*allows_move=*/true}
               : VersionGoal{version};
  }
  goal.standby_version = pool != nullptr ? pool->rollout.get_standby_version() : "";
  context_.placement.set_version_goal(robot_id, std::move(goal));
}

void RolloutController::record_result(BrainTime now, RobotId robot_id, const proto::Task* task,
                                      bool is_served) {
  if (Pool* pool = find_active_pool(now, context_.state.get_robots().get_robot(robot_id).pool())) {
    if (const BrainView* owner = context_.placement.find_owner(now, robot_id);
        owner != nullptr && owner->report && owner->report->model().target_version().empty()) {
      const std::string& version = owner->report->model_version();
      const std::uint64_t attempt = task != nullptr ? task->attempt() : 0;
      is_served ? pool->rollout.record_service(now, robot_id, version, attempt)
                : pool->rollout.record_refusal(robot_id, version, attempt);
    }
  }
}

bool RolloutController::delays_claim(BrainTime now, RobotId robot_id, bool is_moving) {
  const Pool* pool = find_active_pool(now, context_.state.get_robots().get_robot(robot_id).pool());
  if (pool == nullptr) {
    return false;
  }
  const BrainView* owner = context_.placement.find_owner(now, robot_id);
  const std::string version = pool->rollout.get_robot_version(robot_id);
  const bool has_report = owner != nullptr && owner->report && !PoolView::is_lost(now, *owner);
  // That brain drains once its attempts have ended, and would then interrupt a new one.
  if (has_report && !owner->report->model().target_version().empty()) {
    return true;
  }
  if (!has_report || version.empty() || owner->report->model_version() == version) {
    claim_delay_times_.erase(robot_id);
    return false;
  }
  if (is_moving) {
    claim_delay_times_.try_emplace(robot_id, now);
  }
  const auto entry = claim_delay_times_.find(robot_id);
  return entry != claim_delay_times_.end() && now - entry->second < kMaxClaimDelay;
}

void RolloutController::plan_model_version(BrainTime now, const proto::Task* task,
                                           proto::RobotOperation& operation) {
  if ((task == nullptr && !operation.claims_task()) ||
      context_.commands.get_ledger_version() < kLedgerVersion5) {
    return;
  }
  const BrainView* owner = context_.placement.find_owner(now, RobotId{operation.robot_id()});
  if (owner != nullptr && owner->report &&
      (operation.claims_task() || !has_model_version(*task, owner->report->model_version()))) {
    operation.set_model_version(owner->report->model_version());
  }
}

Result<proto::Rollout> RolloutController::plan_start(BrainTime now,
                                                     const proto::ModelRequest& request) const {
  const proto::Rollout& current = get_model(request.pool()).rollout();
  proto::Rollout rollout = request.rollout();
  const std::string& version = rollout.new_version();
  const bool is_current = is_active(request.pool());
  // Another site's copy can have arrived first.
  if (version == current.new_version() &&
      (rollout.id() == current.id() || (rollout.id() == 0 && is_rollout_running(current)))) {
    return current;
  }
  if (!is_declared(request.pool(), version)) {
    const auto names = std::views::keys(find_policy(*context_.config, request.pool())->versions);
    return Error{fmt::format(
        "the configuration of the site's leader does not declare version {}; it has: {}", version,
        names.empty() ? "none" : fmt::to_string(fmt::join(names, ", ")))};
  }
  if (is_current && is_rollout_running(current)) {
    return Error{
        fmt::format("the rollout of version {} is running; approve it or roll it back first",
                    current.new_version())};
  }
  if (rollout.id() != 0 && rollout.id() <= current.id()) {
    return Error{fmt::format("id={} must exceed that of the site's newest rollout, {}",
                             rollout.id(), current.id())};
  }
  const std::vector<RolloutBrain> brains = list_brains(now, request.pool());
  if (brains.size() < 2) {
    return Error{
        fmt::format("a rollout needs 2 brains, because one is out of service while it loads a "
                    "model; the site sees {}",
                    brains.size())};
  }
  std::map<std::string, int> brain_counts;
  for (const RolloutBrain& brain : brains) {
    ++brain_counts[brain.report.model_version()];
  }
  rollout.set_old_version(is_current
                              ? get_stable_version(current)
                              : std::ranges::max_element(brain_counts, {}, [](const auto& entry) {
                                  return entry.second;
                                })->first);
  if (rollout.old_version() == version) {
    return Error{fmt::format("the pool runs version {} already", version)};
  }
  if (!is_declared(request.pool(), rollout.old_version())) {
    return Error{fmt::format(
        R"(the brains run version "{}", which the configuration must declare for a rollback; reload it)",
        rollout.old_version())};
  }
  rollout.set_id(rollout.id() != 0 ? rollout.id() : current.id() + 1);
  return rollout;
}

void RolloutController::change_model(BrainTime now, const proto::ModelRequest& request,
                                     proto::Operation operation, LedgerCallback callback) {
  const std::string& pool = request.pool();
  if (!context_.config->has_pool(pool)) {
    return callback(now, read_model(now, pool));
  }
  if (now - context_.start_time < 4 * kLoadReportInterval) {
    return callback(now, make_error_response(LedgerResponse::STATUS_OVERLOADED,
                                             "the new leader awaits the brains' reports"));
  }
  const proto::Rollout& current = get_model(pool).rollout();
  Result<proto::Rollout> rollout =
      Error{"a rollout needs ledger_version=5; upgrade every replica of the site"};
  if (context_.commands.get_ledger_version() >= kLedgerVersion5) {
    if (request.action() == proto::ModelRequest::ACTION_START) {
      rollout = plan_start(now, request);
    } else if (request.action() == proto::ModelRequest::ACTION_APPROVE) {
      rollout = plan_approval(current, request.rollout());
    } else if (rollout = plan_rollback(current, request.rollout().new_version());
               rollout && !is_declared(pool, rollout->old_version())) {
      rollout = Error{"the configuration no longer declares version " + rollout->old_version()};
    }
  }
  // A deposed leader must not refuse for a state that is outdated.
  if (!rollout) {
    return context_.commands.confirm_read([error = rollout.error(), callback = std::move(callback)](
                                              BrainTime time, const LedgerResponse& result) {
      callback(time, is_ok(result)
                         ? make_error_response(LedgerResponse::STATUS_CONFLICT, error.message)
                         : result);
    });
  }
  operation.mutable_merge_rollout()->set_pool(pool);
  *operation.mutable_merge_rollout()->mutable_rollout() = *std::move(rollout);
  context_.commands.submit_operation(operation, [this, pool, callback = std::move(callback)](
                                                    BrainTime time, const LedgerResponse& result) {
    callback(time, is_ok(result) ? read_model(time, pool) : result);
  });
}

LedgerResponse RolloutController::read_model(BrainTime now, const std::string& pool) const {
  const PolicyConfig* policy = find_policy(*context_.config, pool);
  if (policy == nullptr) {
    return make_error_response(LedgerResponse::STATUS_NOT_FOUND,
                               resolve_pool_name(*context_.config, pool).error().message);
  }
  LedgerResponse response;
  proto::ModelStatus& status = *response.mutable_model_status();
  (*status.mutable_model() = get_model(pool)).set_pool(pool);
  std::map<std::string, proto::VersionStatus> versions;
  for (const std::string& version : std::views::keys(policy->versions)) {
    versions[version].set_is_declared(true);
  }
  for (const proto::VersionCounts& counts : status.model().counts()) {
    versions.try_emplace(counts.version());
  }
  for (const RolloutBrain& brain : list_brains(now, pool)) {
    proto::VersionStatus& version = versions[brain.report.model_version()];
    version.set_brain_count(version.brain_count() + (brain.is_changing() ? 0 : 1));
    version.set_robot_count(version.robot_count() + brain.report.site_robot_count());
    status.set_changing_brain_count(status.changing_brain_count() + (brain.is_changing() ? 1 : 0));
  }
  for (auto& [name, version] : versions) {
    (*status.add_versions() = std::move(version)).set_name(name);
  }
  if (is_active(pool)) {
    const auto entry = pools_.find(pool);
    (entry != pools_.end() ? entry->second.rollout : PoolRollout(now, context_.site_id))
        .describe_progress(status.model().rollout(), status);
  }
  return response;
}

void RolloutController::annotate_status(BrainTime now, proto::SiteStatus& status) const {
  for (proto::PoolStatus& pool : *status.mutable_pools()) {
    if (!find_policy(*context_.config, pool.name())->model_version.empty()) {
      *pool.mutable_model() = read_model(now, pool.name()).model_status();
    }
  }
}

}  // namespace fleetbrain
