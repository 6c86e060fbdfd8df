#pragma once

#include <algorithm>
#include <deque>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "fleetbrain/result.h"
#include "robot/picks/permit_coverage.h"
#include "robot/platform/robot_environment.h"

// The journal is a sequence of self-delimiting records:
//   "FBOJ" | version u16 | size u16 | checksum u64 | body
// The checksum is a truncated BLAKE2b hash of the version, the size and the body. This framing is
// the same in every version. The body of version 1 is an unsaved proto::Outcome. That of version 2
// is a proto::JournalRecord, which marks its outcome as saved. That of version 3 is a
// proto::GripRecord, that of version 5 a proto::LedgerMembership, and that of version 6 a
// proto::JournalCoverage; each replaces the previous one.
namespace fleetbrain {

bool is_same_attempt(const proto::AttemptKey& left, const proto::AttemptKey& right);

// Returns an iterator of `outcomes`, a range of proto::Outcome.
auto find_outcome(auto& outcomes, const proto::AttemptKey& key) {
  return std::ranges::find_if(
      outcomes, [&](const proto::Outcome& outcome) { return is_same_attempt(outcome.key(), key); });
}

void append_journal_record(const proto::Outcome& outcome, std::string& journal);

struct JournalContents {
  std::vector<proto::Outcome> outcomes;
  std::vector<proto::JournalRecord> saved_records;
  proto::GripRecord grip_record;
  std::optional<proto::LedgerMembership> membership;
  std::optional<std::uint16_t> unsupported_version;  // Of an intact record that was skipped.
  proto::JournalCoverage coverage;
  bool is_damaged = false;  // Some bytes belong to no intact record.
};

// Skips torn and corrupt records, and keeps the intact ones on either side of them.
JournalContents parse_journal(std::string_view journal);

// True for content that no journal has, even a torn or corrupt one: every record's header holds a
// zero byte.
bool is_text_file(std::string_view content);

// The outcomes that the ledger has not yet saved, the newest saved ones that may have moved an
// item, and their copy on disk. The saved ones become unsaved again if a restore of the ledger
// erases them.
class OutcomeJournal {
 public:
  // More than a day of an arm that picks every 4 s.
  static constexpr std::size_t kMaxSavedOutcomeCount = 25'000;

  OutcomeJournal(std::string_view journal, RobotEnvironment& environment);

  // In the order in which to report them.
  [[nodiscard]] const std::deque<proto::Outcome>& get_unsaved_outcomes() const { return outcomes_; }
  // The generation of the ledger that holds the saved outcomes; std::nullopt if there are none.
  [[nodiscard]] std::optional<std::uint32_t> get_saved_generation() const;
  [[nodiscard]] const proto::GripRecord& get_grip_record() const { return grip_record_; }
  [[nodiscard]] bool has_failed() const { return has_failed_; }
  // `request` is a proto::BootRequest or a proto::SyncRequest.
  void fill_known_membership(auto& request) const {
    if (membership_) {
      *request.mutable_known_membership() = *membership_;
    }
  }
  [[nodiscard]] bool is_synced() const {
    return !is_writing_ && !has_failed_ && unwritten_records_.empty();
  }

  PermitCoverage& get_coverage() { return coverage_; }
  // Until the attempt has an outcome, the robot reports it as unknown after a restore. `position`
  // is the ledger's.
  void add_permit_request(const proto::AttemptKey& key, std::uint64_t permit_number,
                          const proto::LedgerPosition& position);
  // Does nothing, and returns false, if the attempt has an unsaved outcome already.
  bool add_outcome(const proto::Outcome& outcome);
  // Returns the number of outcomes that `reply` newly marks as saved.
  std::size_t handle_sync_reply(const proto::SyncReply& reply);
  void set_grip_record(const proto::GripRecord& record);

  // Starts a write if one is needed and none is in progress.
  void flush_records(RobotTime now);
  void handle_completion(RobotTime now, bool is_synced);
  [[nodiscard]] RobotTime get_next_deadline() const;

 private:
  // `index` is in reply.saved_outcomes().
  bool mark_saved(const proto::SyncReply& reply, int index);
  void append_coverage();
  void retain_record(const proto::JournalRecord& record);
  void change_generation(std::uint32_t generation, const proto::LedgerPosition& restored_position);

  RobotEnvironment& environment_;
  std::deque<proto::Outcome> outcomes_;
  proto::GripRecord grip_record_;
  std::optional<proto::LedgerMembership> membership_;
  // Oldest first. They are kept encoded, so that a rewrite does not delay the session thread.
  std::deque<std::string> saved_records_;
  std::uint32_t saved_generation_ = 0;  // The lowest in saved_records_.
  PermitCoverage coverage_;
  std::string unwritten_records_;
  std::size_t obsolete_record_count_ = 0;  // In the file.
  std::size_t grip_record_bytes_ = 0;      // In the file.
  // The file may end in a torn record, or hold many obsolete ones.
  bool needs_rewrite_;
  bool is_writing_ = false;
  bool has_failed_ = false;
  RobotTime retry_time_;
};

}  // namespace fleetbrain
