#include "ledger/state/model_records.h"

#include <algorithm>

#include "config/pools.h"
#include "ledger/state/attempt_history.h"
#include "ledger/state/attempt_traces.h"
#include "ledger/state/task_attempts.h"
#include "protocol/rollout_order.h"

namespace fleetbrain {
namespace {

// SiteRecord is written with nearly every command, so it stays small.
constexpr int kMaxCountedVersionCount = 4;
// Bounds the effect of one attempt that has waited for a person.
constexpr std::uint64_t kMaxCycleMs = 10min / 1ms;

proto::PoolModel& modify_pool_model(SiteHistory& history, const std::string& pool) {
  auto& models = *history.modify_record().mutable_pool_models();
  const auto entry = std::ranges::find(models, pool, &proto::PoolModel::pool);
  proto::PoolModel& model = entry != models.end() ? *entry : *models.Add();
  model.set_pool(pool);
  return model;
}

proto::VersionCounts& modify_version_counts(proto::PoolModel& model, const std::string& version) {
  auto& counts = *model.mutable_counts();
  if (const auto entry = std::ranges::find(counts, version, &proto::VersionCounts::version);
      entry != counts.end()) {
    return *entry;
  }
  if (counts.size() == kMaxCountedVersionCount) {
    counts.erase(std::ranges::find_if(counts, [&](const proto::VersionCounts& entry) {
      return entry.version() != model.rollout().old_version() &&
             entry.version() != model.rollout().new_version();
    }));
  }
  proto::VersionCounts& entry = *counts.Add();
  entry.set_version(version);
  return entry;
}

// A restart, a silent robot or a lost link says nothing about the model.
bool is_model_failure(const proto::AttemptRecord& attempt) {
  return attempt.failure_reason() == proto::FAILURE_REASON_GRASP_FAILED ||
         attempt.failure_reason() == proto::FAILURE_REASON_GIVEN_BACK ||
         attempt.failure_reason() == proto::FAILURE_REASON_POLICY_REFUSED ||
         attempt.doubt_reason() == proto::DOUBT_REASON_ROBOT_UNSURE;
}

}  // namespace

const proto::PoolModel& get_pool_model(const proto::SiteRecord& site, const std::string& pool) {
  const auto entry = std::ranges::find(site.pool_models(), pool, &proto::PoolModel::pool);
  return entry != site.pool_models().end() ? *entry : proto::PoolModel::default_instance();
}

const proto::VersionCounts& get_version_counts(const proto::PoolModel& model,
                                               const std::string& version) {
  const auto entry = std::ranges::find(model.counts(), version, &proto::VersionCounts::version);
  return entry != model.counts().end() ? *entry : proto::VersionCounts::default_instance();
}

void merge_rollout(SiteHistory& history, const proto::PoolModel& update) {
  const proto::Rollout& rollout = update.rollout();
  if (!is_more_advanced(rollout, get_pool_model(history.get_record(), update.pool()).rollout())) {
    return;
  }
  proto::PoolModel& model = modify_pool_model(history, update.pool());
  // Both versions then count over the same time, and so over the same mix of items.
  if (!is_same_rollout(rollout, model.rollout())) {
    model.clear_counts();
    model.clear_mixed_attempt_count();
  }
  const proto::VersionCounts& counts = get_version_counts(model, rollout.new_version());
  model.set_stage_start_attempt_count(counts.picked_count() + counts.failed_count());
  *model.mutable_rollout() = rollout;
}

void record_model_versions(TaskTransaction& transaction, const proto::RobotOperation& operation) {
  const proto::Task* current = transaction.tasks.find_robot_task(RobotId{operation.robot_id()});
  if (current == nullptr || !transaction.has_version_5()) {
    return;
  }
  const auto store_versions = [&](const auto& versions) {
    if (!std::ranges::equal(versions, current->model_versions())) {
      proto::Task task = *current;
      task.mutable_model_versions()->Assign(versions.begin(), versions.end());
      transaction.update_task(std::move(task));
    }
  };
  // The robot knows whose chunks it has run, and the leader only who its owners were.
  for (const proto::Outcome& outcome : operation.outcomes()) {
    if (const auto& versions = outcome.trace().model_versions();
        is_same_attempt(*current, outcome.key()) && !versions.empty() && versions.size() <= 2 &&
        std::ranges::all_of(versions, is_valid_model_version)) {
      return store_versions(versions);
    }
  }
  const std::string& version = operation.model_version();
  if (version.empty() || operation.claims_task() ||
      current->boot_count() != operation.boot_count()) {
    return;
  }
  if (current->model_versions().empty()) {
    store_versions(std::array{version});
  } else if (!has_model_version(*current, version)) {
    store_versions(std::array{current->model_versions(0), version});
  }
}

void count_ended_attempt(const TaskTransaction& transaction, const proto::Task& task) {
  if (task.model_versions().empty()) {
    return;
  }
  const std::vector<proto::AttemptRecord> attempts = list_attempts(task);
  const auto attempt = std::ranges::find(attempts, task.attempt(), &proto::AttemptRecord::attempt);
  if (attempt == attempts.end() || attempt->has_resolution()) {
    return;
  }
  proto::PoolModel& model = modify_pool_model(
      transaction.history, transaction.robots.get_robot(RobotId{attempt->robot_id()}).pool());
  if (task.model_versions_size() > 1) {
    model.set_mixed_attempt_count(model.mixed_attempt_count() + 1);
  } else if (attempt->outcome() == proto::AttemptRecord::OUTCOME_PICKED) {
    proto::VersionCounts& counts = modify_version_counts(model, task.model_versions(0));
    // The ledger's own times are of wall clocks, which can step, and differ between leaders.
    const proto::AttemptTrace* trace = find_attempt_trace(task, task.attempt());
    const bool is_timed = trace != nullptr && trace->has_timings();
    const std::uint64_t cycle_ms =
        is_timed ? std::min<std::uint64_t>(trace->timings().duration_ms(), kMaxCycleMs) : 0;
    counts.set_untimed_pick_count(counts.untimed_pick_count() + (is_timed ? 0 : 1));
    counts.set_picked_count(counts.picked_count() + 1);
    counts.set_cycle_ms_sum(counts.cycle_ms_sum() + cycle_ms);
    counts.set_cycle_ms_square_sum(counts.cycle_ms_square_sum() + cycle_ms * cycle_ms);
  } else if (is_model_failure(*attempt)) {
    proto::VersionCounts& counts = modify_version_counts(model, task.model_versions(0));
    counts.set_failed_count(counts.failed_count() + 1);
  }
}

}  // namespace fleetbrain
