#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "fleetbrain/result.h"
#include "robot/robot_environment.h"

// The journal is a sequence of self-delimiting records:
//   "FBOJ" | version u16 | size u16 | checksum u64 | proto::Outcome
// The checksum is a truncated BLAKE2b hash of the version, the size and the outcome. This framing
// is the same in every version.
namespace fleetbrain {

bool is_same_attempt(const proto::AttemptKey& left, const proto::AttemptKey& right);

void append_journal_record(const proto::Outcome& outcome, std::string& journal);

struct JournalContents {
  std::vector<proto::Outcome> outcomes;
  std::optional<std::uint16_t> unsupported_version;  // Of an intact record that was skipped.
};

// Skips torn and corrupt records, and keeps the intact ones on either side of them.
JournalContents parse_journal(std::string_view journal);

// True for content that no journal has, even a torn or corrupt one: every record's header holds a
// zero byte.
bool is_text_file(std::string_view content);

// The outcomes that the ledger has not yet saved, and their copy on disk. Reporting an outcome
// twice has no effect, so saved outcomes stay in the file until it is next rewritten.
class OutcomeJournal {
 public:
  OutcomeJournal(std::string_view journal, RobotEnvironment& environment);

  // Oldest first.
  [[nodiscard]] std::span<const proto::Outcome> get_unsaved_outcomes() const { return outcomes_; }
  [[nodiscard]] bool has_failed() const { return has_failed_; }

  // Each does nothing, and returns false, if it has already been done for that attempt.
  bool add_outcome(const proto::Outcome& outcome);
  bool mark_saved(const proto::AttemptKey& key);

  // Starts a write if one is needed and none is in progress.
  void flush_records(RobotTime now);
  void handle_completion(RobotTime now, bool is_synced);
  [[nodiscard]] RobotTime get_next_deadline() const;

 private:
  RobotEnvironment& environment_;
  std::vector<proto::Outcome> outcomes_;
  std::string unwritten_records_;
  std::size_t saved_record_count_ = 0;  // In the file.
  // The file may end in a torn record, or hold many saved outcomes.
  bool needs_rewrite_;
  bool is_writing_ = false;
  bool has_failed_ = false;
  RobotTime retry_time_;
};

}  // namespace fleetbrain
