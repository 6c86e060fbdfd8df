#include "ledger/replica/history_monitor.h"

#include <algorithm>
#include <utility>

#include "support/common/check.h"

namespace fleetbrain {
namespace {

constexpr Duration kRecordPollInterval = 250ms;
// Lasts longer than a member reports a leader that has lost its quorum. A count, unlike a deadline,
// does not expire while the process is paused.
constexpr int kConfirmationPollCount = 7;

// True if the site's records hold anything that a new ledger would contradict or inherit.
Result<bool> has_committed_work(LedgerEnvironment& environment, SiteId site_id) {
  Result<proto::RecoveryRecord> record = environment.load_recovery_record(site_id);
  RETURN_IF_ERROR(record);
  const auto revocations = environment.load_revocations(site_id);
  RETURN_IF_ERROR(revocations);
  record->clear_robot_ids();  // These two only prolong a hold.
  record->clear_max_permit_duration_ns();
  record->clear_ledger_id();  // Only a recovered ledger inherits it.
  return record->ByteSizeLong() > 0 || !revocations->empty();
}

}  // namespace

HistoryMonitor::HistoryMonitor(LedgerEnvironment& environment, SiteId site_id, raft::Node& raft)
    : environment_(environment), site_id_(site_id), raft_(raft) {
  load_records();
  initial_newest_generation_ = records_.newest_generation;
}

void HistoryMonitor::poll_records(BrainTime now) {
  const bool is_recovering = raft_.get_role() == raft::Role::kRecovering;
  if (is_recovering) {
    remaining_poll_count_ = 0;  // The recovery rule takes the loaded records into account.
  }
  if (now < poll_time_) {
    return;
  }
  poll_time_ = now + kRecordPollInterval;
  if (!is_recovering && remaining_poll_count_ > 0) {
    remaining_poll_count_ = has_quorum() ? remaining_poll_count_ - 1 : kConfirmationPollCount;
  }
  if (loaded_change_count_ != environment_.get_record_change_count() ||
      !records_.read_error.empty() || (is_recovering && records_.has_committed_work)) {
    load_records();
  }
}

void HistoryMonitor::update_node(std::uint32_t state_generation, bool is_generation_due) {
  if (has_quorum() && !is_generation_due) {
    cover_generation(
        std::max(state_generation, remaining_poll_count_ == 0 ? records_.newest_generation : 0));
  } else if (raft_.is_removed() && !is_generation_due) {
    // A removed member joins no quorum. The leader's removal notice names this incarnation, so that
    // leader has outlasted the records that preceded the incarnation.
    cover_generation(initial_newest_generation_);
  }
  records_.covered_generation =
      is_generation_due ? kMaxGeneration : std::max(state_generation, get_covered_generation());
  raft_.set_external_records(records_);
  raft_.set_state_generation(state_generation);
}

void HistoryMonitor::load_records() {
  loaded_change_count_ = environment_.get_record_change_count();
  Result<HistoryRecords> loaded = environment_.load_history_records(site_id_);
  const Result<bool> has_work = raft_.get_term() <= raft::get_first_term(0)
                                    ? has_committed_work(environment_, site_id_)
                                    : Result<bool>(false);
  if (!loaded || !has_work) {
    const std::string message = "a recovery needs the site's records: " +
                                (loaded ? has_work.error() : loaded.error()).message;
    if (std::exchange(records_.read_error, message) != message) {
      environment_.log_event(LedgerEnvironment::Severity::kError, site_id_, message);
    }
    return;
  }
  generations_ = std::move(loaded->generations);
  std::uint32_t newest_generation = 0;
  for (const GenerationRecord& record : generations_) {
    newest_generation = std::max(newest_generation, record.generation);
  }
  if (newest_generation > records_.newest_generation) {
    remaining_poll_count_ = kConfirmationPollCount;
  }
  records_ = {.memberships = std::move(loaded->memberships),
              .newest_generation = newest_generation,
              .has_committed_work = *has_work};
}

bool HistoryMonitor::has_quorum() const {
  return raft_.get_role() != raft::Role::kRecovering && raft_.get_leader_id();
}

std::uint32_t HistoryMonitor::get_covered_generation() const {
  std::uint32_t generation = 0;
  for (const GenerationRecord& record : generations_) {
    if (record.term_generation == raft::get_generation(raft_.get_term())) {
      generation = std::max(generation, record.generation);
    }
  }
  return generation;
}

void HistoryMonitor::cover_generation(std::uint32_t generation) {
  if (generation > get_covered_generation()) {
    generations_.push_back({raft::get_generation(raft_.get_term()), generation});
    environment_.save_generation(site_id_, generations_.back());
  }
}

}  // namespace fleetbrain
