#pragma once

#include <fmt/core.h>

#include <optional>
#include <vector>

#include "fixtures/site/memory_state_store.h"
#include "ledger/numbering/generation.h"
#include "ledger/state/site_state.h"
#include "support/common/random.h"

namespace fleetbrain {

// Applies random commands of one ledger version for a few task ids and robots: picks, doubts,
// resolutions, purges, clock steps, restores of any earlier state, and repeated reports.
class RandomHistory {
 public:
  static constexpr std::uint32_t kTaskCount = 5;

  RandomHistory(std::uint64_t seed, std::uint32_t ledger_version)
      : random_(seed), ledger_version_(ledger_version) {
    backups_.push_back(store_);
    boot_robots();
  }

  void apply_random_command() {
    constexpr std::int64_t kHourMs = 3'600'000;
    time_ms_ += std::array{0, 0, 0, 0, 0, 1, 2, 30, 30, -20}[random_.draw_index(10)] * kHourMs + 1;
    const std::string task_id = fmt::format("t{}", random_.draw_index(kTaskCount));
    const std::uint64_t choice = random_.draw_index(100);
    proto::Operation operation;
    if (choice < 20) {
      proto::Task& task = *operation.mutable_submit_tasks()->add_tasks();
      task.set_id(task_id);
      task.set_payload(std::to_string(random_.draw_index(2)));
      task.set_group("group");
    } else if (choice < 45) {
      return run_attempt();
    } else if (choice < 65 && !journal_.empty()) {
      operation = make_repeated_report();
    } else if (choice < 77) {
      operation.mutable_purge_tasks()->add_ids(task_id);
      operation.mutable_purge_tasks()->set_closed_before_ms(time_ms_ - kRetentionMs);
    } else if (choice < 80) {
      operation.mutable_cancel_task()->set_id(task_id);
    } else if (choice < 85) {
      proto::ResolveRequest& request = *operation.mutable_resolve_task();
      request.set_id(task_id);
      request.set_attempt(state_->get_tasks().find_task(task_id).value_or(proto::Task{}).attempt());
      request.set_resolution(std::array{proto::TASK_STATE_QUEUED, proto::TASK_STATE_PICKED,
                                        proto::TASK_STATE_FAILED}[random_.draw_index(3)]);
    } else if (choice < 88) {
      return backups_.push_back(store_);
    } else if (choice < 91) {
      return restore_backup();
    } else {
      operation.mutable_resume_site()->set_generation(generation_);
      for (std::uint32_t robot_id = 0; robot_id < kRobotCount; ++robot_id) {
        operation.mutable_resume_site()->add_accepted_robot_ids(robot_id);
      }
    }
    apply_operation(operation);
  }

  [[nodiscard]] const MemoryStateStore& get_store() const { return store_; }
  [[nodiscard]] const SiteState& get_state() const { return *state_; }

  // Makes a report of the journal, as its robot can repeat it.
  proto::Operation make_repeated_report() {
    proto::Operation operation;
    proto::RobotOperation& report = *operation.mutable_update_robot() =
        journal_[random_.draw_index(journal_.size())];
    if (random_.draw_bernoulli(0.2)) {
      report.mutable_outcomes(0)->clear_feed_positions();
    }
    if (random_.draw_bernoulli(0.15)) {
      report.mutable_outcomes(0)->set_kind(proto::Outcome::KIND_UNKNOWN);
    }
    return operation;
  }
  [[nodiscard]] bool has_reports() const { return !journal_.empty(); }

  void apply_operation(const proto::Operation& operation) {
    proto::Command command;
    command.set_format_version(ledger_version_);
    command.set_time_ms(time_ms_);
    command.set_max_attempts(1);
    command.set_max_returns(3);
    command.set_max_queued_tasks(100);
    command.set_confirmed_pick_count(state_->get_history().get_record().pick_count());
    if (ledger_version_ == kLedgerVersion4 && state_->get_history().has_hold()) {
      command.set_expired_before_ms(time_ms_ - kRetentionMs);
    }
    *command.add_operations() = operation;
    state_->apply_command(command.SerializeAsString());
    const std::int64_t purged_before_ms = record_.purged_before_ms();
    record_.MergeFrom(state_->take_recovery_record());
    record_.set_purged_before_ms(std::max(purged_before_ms, record_.purged_before_ms()));
  }

 private:
  static constexpr std::uint32_t kRobotCount = 2;
  static constexpr std::int64_t kRetentionMs = 86'400'000;

  void boot_robots() {
    for (std::uint32_t robot_id = 0; robot_id < kRobotCount; ++robot_id) {
      proto::Operation operation;
      operation.mutable_boot_robot()->set_robot_id(robot_id);
      proto::BootRequest& request = *operation.mutable_boot_robot()->mutable_request();
      request.set_nonce(std::to_string(random_()));
      request.set_expected_boot_count(get_boot_count(robot_id));
      apply_operation(operation);
    }
  }

  [[nodiscard]] std::uint32_t get_boot_count(std::uint32_t robot_id) const {
    return state_->get_robots().get_robot(RobotId{robot_id}).boot_count();
  }

  void run_attempt() {
    const auto robot_id = static_cast<std::uint32_t>(random_.draw_index(kRobotCount));
    proto::Operation operation;
    proto::RobotOperation& update = *operation.mutable_update_robot();
    update.set_robot_id(robot_id);
    update.set_boot_count(get_boot_count(robot_id));
    update.set_claims_task(true);
    apply_operation(operation);
    const proto::Task* task = state_->get_tasks().find_robot_task(RobotId{robot_id});
    if (task == nullptr) {
      return;
    }
    proto::Outcome outcome;
    outcome.mutable_key()->set_task_id(task->id());
    outcome.mutable_key()->set_attempt(task->attempt());
    outcome.set_kind(std::array{proto::Outcome::KIND_PICKED, proto::Outcome::KIND_PICKED,
                                proto::Outcome::KIND_PICKED, proto::Outcome::KIND_FAILED,
                                proto::Outcome::KIND_UNKNOWN}[random_.draw_index(5)]);
    if (random_.draw_bernoulli(0.3)) {
      outcome.mutable_details()->set_reason("reason");
    }
    const proto::SiteRecord& site = state_->get_history().get_record();
    if (random_.draw_bernoulli(0.3)) {
      outcome.mutable_assignment_position()->set_generation(generation_);
      outcome.mutable_assignment_position()->set_pick_count(site.pick_count());
    }
    update.clear_claims_task();
    *update.mutable_started_attempt() = outcome.key();
    apply_operation(operation);
    if (random_.draw_bernoulli(0.1)) {
      backups_.push_back(store_);
    }
    update.clear_started_attempt();
    *update.add_outcomes() = outcome;
    apply_operation(operation);
    if (outcome.kind() == proto::Outcome::KIND_PICKED) {
      proto::LedgerPosition& position = *update.mutable_outcomes(0)->add_feed_positions();
      position.set_generation(generation_);
      position.set_pick_count(site.pick_count());
    }
    update.clear_boot_count();
    journal_.push_back(update);
  }

  void restore_backup() {
    const MemoryStateStore backup = backups_[random_.draw_index(backups_.size())];
    backups_.push_back(store_);
    store_ = backup;
    state_.emplace(store_);
    generation_ = std::max(generation_, kMaxCountedGeneration) + 1;
    proto::Operation operation;
    operation.mutable_start_generation()->set_generation(generation_);
    operation.mutable_start_generation()->set_term_generation(generation_);
    if (random_.draw_bernoulli(0.8)) {
      *operation.mutable_start_generation()->mutable_record() = record_;
    }
    apply_operation(operation);
    boot_robots();
  }

  Random random_;
  std::uint32_t ledger_version_;
  std::int64_t time_ms_ = 1'800'000'000'000;
  std::uint32_t generation_ = 0;
  MemoryStateStore store_;
  std::optional<SiteState> state_{std::in_place, store_};
  std::vector<MemoryStateStore> backups_;
  proto::RecoveryRecord record_;
  std::vector<proto::RobotOperation> journal_;
};

}  // namespace fleetbrain
