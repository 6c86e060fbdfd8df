#pragma once

#include <algorithm>
#include <deque>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "fleetbrain/result.h"
#include "protocol/keys.h"
#include "robot/picks/permit_coverage.h"
#include "robot/platform/robot_environment.h"

// The journal is a sequence of self-delimiting records:
//   "FBOJ" | version u16 | size u16 | checksum u64 | body
// The checksum is a truncated BLAKE2b hash of the version, the size and the body. This framing is
// the same in every version. The body of version 1 is an unsaved proto::Outcome. That of version 2
// is a proto::JournalRecord, which marks its outcome as saved. That of version 3 is a
// proto::GripRecord, that of version 5 a proto::LedgerMembership, and that of version 6 a
// proto::JournalCoverage; each replaces the previous one. That of version 7 is a
// proto::ForeignRecord, which only a journal that has had several owners contains.
namespace fleetbrain {

bool is_same_attempt(const proto::AttemptKey& left, const proto::AttemptKey& right);

bool is_same_owner(const proto::JournalOwner& left, const proto::JournalOwner& right);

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
  std::vector<proto::ForeignRecord> foreign_records;
  // Every write that starts a file begins with an empty coverage record. The rewrite of release
  // 0.3.0 drops it, but copies the newer fields of the last one without updating them.
  bool has_writer_marker = false;
  bool is_damaged = false;  // Some bytes belong to no intact record.
};

// Skips torn and corrupt records, and keeps the intact ones on either side of them.
JournalContents parse_journal(std::string_view journal);

// Appends a copy of the grip record that has is_stale set, if the journal has one.
void mark_grip_record_stale(std::string& journal);

// True for content that no journal has, even a torn or corrupt one: every record's header holds a
// zero byte, and erased flash memory reads as 0xFF.
bool is_text_file(std::string_view content);

// The outcomes that the ledger has not yet saved, the newest saved ones that may have moved an
// item, and their copy on disk. The saved ones become unsaved again if a restore of the ledger
// erases them. Records of another site, robot or ledger are set aside until that owner returns.
class OutcomeJournal {
 public:
  // More than a day of an arm that picks every 4 s.
  static constexpr std::size_t kMaxSavedOutcomeCount = 25'000;

  OutcomeJournal(std::string_view journal, const RobotIdentity& identity,
                 RobotEnvironment& environment);

  [[nodiscard]] const proto::JournalOwner& get_owner() const {
    return coverage_.get_record().owner();
  }
  [[nodiscard]] bool is_foreign_ledger(std::uint64_t ledger_id) const;
  // Takes BootReply.ledger_id. Returns true if that changes the owner.
  bool set_ledger_id(std::uint64_t ledger_id);

  // In the order in which to report them.
  [[nodiscard]] const std::deque<proto::Outcome>& get_unsaved_outcomes() const { return outcomes_; }
  // The generation of the ledger that holds the saved outcomes; std::nullopt if there are none.
  [[nodiscard]] std::optional<std::uint32_t> get_saved_generation() const;
  // The newest position that the owner's ledger is known to have reached; empty for none.
  [[nodiscard]] proto::LedgerPosition get_known_position() const;
  [[nodiscard]] const proto::GripRecord& get_grip_record() const { return grip_record_; }
  // The newest write has failed, or is overdue.
  [[nodiscard]] bool has_failed() const { return has_failed_; }
  // The quoted ids of the tasks whose outcomes are neither synced nor saved; empty for none.
  [[nodiscard]] std::string list_unwritten_task_ids() const;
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
  // For an attempt that was open when the owner changed.
  void add_foreign_outcome(const proto::JournalOwner& owner, const proto::Outcome& outcome);
  // Returns the number of outcomes that `reply` newly marks as saved.
  std::size_t handle_sync_reply(const proto::SyncReply& reply);
  void set_grip_record(const proto::GripRecord& record);

  // Starts a write if one is needed and none is in progress.
  void flush_records(RobotTime now);
  void handle_completion(RobotTime now, bool is_synced);
  void cancel_retry_delay() { retry_time_ = {}; }
  [[nodiscard]] RobotTime get_next_deadline() const;

 private:
  void load_contents(const JournalContents& contents, const proto::JournalOwner& owner);
  void change_owner(proto::JournalOwner owner);
  void add_foreign_record(const proto::JournalOwner& owner, std::uint32_t version,
                          std::string body);
  // `index` is in reply.saved_outcomes().
  bool mark_saved(const proto::SyncReply& reply, int index);
  void append_coverage();
  void retain_record(const proto::JournalRecord& record);
  void change_generation(const proto::SyncReply& reply);

  RobotEnvironment& environment_;
  std::deque<proto::Outcome> outcomes_;
  proto::GripRecord grip_record_;
  std::optional<proto::LedgerMembership> membership_;
  // Oldest first. They are kept encoded, so that a rewrite does not delay the session thread.
  std::deque<std::string> saved_records_;
  std::uint32_t saved_generation_ = 0;  // The lowest in saved_records_.
  PermitCoverage coverage_;
  proto::AttemptKey interrupted_attempt_;  // The open attempt of the journal as it was loaded.
  std::string foreign_records_;            // Encoded, oldest first.
  std::size_t foreign_record_count_ = 0;
  std::string unwritten_records_;
  // The outcomes that no write has synced, without those that are saved.
  std::vector<proto::Outcome> unwritten_outcomes_;
  std::vector<proto::Outcome> outcomes_in_write_;  // Of a write that is in progress or has failed.
  std::size_t obsolete_record_count_ = 0;          // In the file.
  std::size_t grip_record_bytes_ = 0;              // In the file.
  // The file may end in a torn record, or hold many obsolete ones.
  bool needs_rewrite_;
  bool is_file_empty_;
  bool is_writing_ = false;
  bool has_failed_ = false;
  RobotTime write_start_time_;
  RobotTime retry_time_;
};

}  // namespace fleetbrain
