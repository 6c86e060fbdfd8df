#include "robot/outcome_journal.h"

#include <algorithm>
#include <limits>

#include "common/bytes.h"
#include "common/check.h"
#include "protocol/keys.h"

namespace fleetbrain {
namespace {

constexpr std::string_view kMagic = "FBOJ";
constexpr std::uint16_t kVersion = 1;
constexpr std::size_t kMaxSavedRecordCount = 16;
constexpr Duration kRetryInterval = 1s;

std::uint64_t compute_checksum(std::uint16_t version, std::string_view body) {
  std::string content;
  append_fields(content, version, static_cast<std::uint16_t>(body.size()));
  std::uint64_t checksum = 0;
  std::memcpy(&checksum, derive_key({}, "journal", content.append(body)).data(), sizeof(checksum));
  return checksum;
}

// Parses the record that follows a magic number, and removes it from `journal` if it is intact.
void consume_record(std::string_view& journal, JournalContents& contents) {
  std::string_view input = journal;
  std::uint16_t version = 0;
  std::uint16_t size = 0;
  std::uint64_t checksum = 0;
  if (!consume_fields(input, version, size, checksum) || input.size() < size ||
      checksum != compute_checksum(version, input.substr(0, size))) {
    return;
  }
  journal = input.substr(size);
  if (version != kVersion) {
    contents.unsupported_version = version;
  } else if (proto::Outcome outcome; outcome.ParseFromArray(input.data(), size)) {
    contents.outcomes.push_back(std::move(outcome));
  }
}

}  // namespace

bool is_same_attempt(const proto::AttemptKey& left, const proto::AttemptKey& right) {
  return left.attempt() == right.attempt() && left.task_id() == right.task_id();
}

void append_journal_record(const proto::Outcome& outcome, std::string& journal) {
  const std::string body = outcome.SerializeAsString();
  CHECK(body.size() <= std::numeric_limits<std::uint16_t>::max());
  journal += kMagic;
  append_fields(journal, kVersion, static_cast<std::uint16_t>(body.size()),
                compute_checksum(kVersion, body));
  journal += body;
}

JournalContents parse_journal(std::string_view journal) {
  JournalContents contents;
  for (std::size_t offset = journal.find(kMagic); offset != std::string_view::npos;
       offset = journal.find(kMagic)) {
    journal.remove_prefix(offset + kMagic.size());
    consume_record(journal, contents);
  }
  return contents;
}

bool is_text_file(std::string_view content) {
  return content.size() >= kMagic.size() + sizeof(kVersion) &&
         content.find('\0') == std::string_view::npos &&
         content.find(kMagic) == std::string_view::npos;
}

OutcomeJournal::OutcomeJournal(std::string_view journal, RobotEnvironment& environment)
    : environment_(environment), needs_rewrite_(!journal.empty()) {
  for (const proto::Outcome& outcome : parse_journal(journal).outcomes) {
    add_outcome(outcome);
  }
}

bool OutcomeJournal::add_outcome(const proto::Outcome& outcome) {
  if (std::ranges::any_of(outcomes_, [&](const proto::Outcome& existing) {
        return is_same_attempt(existing.key(), outcome.key());
      })) {
    return false;
  }
  outcomes_.push_back(outcome);
  append_journal_record(outcome, unwritten_records_);
  return true;
}

bool OutcomeJournal::mark_saved(const proto::AttemptKey& key) {
  if (std::erase_if(outcomes_, [&](const proto::Outcome& outcome) {
        return is_same_attempt(outcome.key(), key);
      }) == 0) {
    return false;
  }
  needs_rewrite_ |= ++saved_record_count_ >= kMaxSavedRecordCount;
  return true;
}

void OutcomeJournal::flush_records(RobotTime now) {
  if (now < get_next_deadline()) {
    return;
  }
  if (needs_rewrite_) {
    unwritten_records_.clear();
    for (const proto::Outcome& outcome : outcomes_) {
      append_journal_record(outcome, unwritten_records_);
    }
    saved_record_count_ = 0;
  }
  is_writing_ = true;
  environment_.write_journal(
      std::exchange(needs_rewrite_, false) ? JournalWriteMode::kReplace : JournalWriteMode::kAppend,
      std::exchange(unwritten_records_, {}));
}

void OutcomeJournal::handle_completion(RobotTime now, bool is_synced) {
  is_writing_ = false;
  has_failed_ = !is_synced;
  if (has_failed_) {
    // After a failed sync the kernel may have dropped any page of the file.
    needs_rewrite_ = true;
    retry_time_ = now + kRetryInterval;
  }
}

RobotTime OutcomeJournal::get_next_deadline() const {
  return !is_writing_ && (needs_rewrite_ || !unwritten_records_.empty()) ? retry_time_
                                                                         : RobotTime::max();
}

}  // namespace fleetbrain
