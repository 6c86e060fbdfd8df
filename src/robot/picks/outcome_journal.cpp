#include "robot/picks/outcome_journal.h"

#include <algorithm>
#include <limits>
#include <set>

#include "protocol/keys.h"
#include "protocol/ledger_membership.h"
#include "support/common/bytes.h"
#include "support/common/check.h"

namespace fleetbrain {
namespace {

constexpr std::string_view kMagic = "FBOJ";
constexpr std::size_t kHeaderBytes = 16;
constexpr std::uint16_t kOutcomeVersion = 1;
constexpr std::uint16_t kSavedRecordVersion = 2;
constexpr std::uint16_t kGripRecordVersion = 3;
constexpr std::uint16_t kMembershipVersion = 5;
constexpr std::size_t kMinObsoleteRecordCount = 16;
constexpr std::size_t kMaxGripRecordBytes = 1 << 20;
constexpr std::uint16_t kCoverageVersion = 6;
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
    contents.is_damaged = true;
    return;
  }
  journal = input.substr(size);
  if (version == kCoverageVersion) {
    contents.is_damaged |= !contents.coverage.ParseFromArray(input.data(), size);
  } else if (version == kSavedRecordVersion) {
    if (proto::JournalRecord record; record.ParseFromArray(input.data(), size)) {
      contents.saved_records.push_back(std::move(record));
    }
  } else if (version == kGripRecordVersion) {
    if (proto::GripRecord record; record.ParseFromArray(input.data(), size)) {
      contents.grip_record = std::move(record);
    }
  } else if (version == kMembershipVersion) {
    if (proto::LedgerMembership membership; membership.ParseFromArray(input.data(), size)) {
      contents.membership = std::move(membership);
    }
  } else if (version != kOutcomeVersion) {
    contents.unsupported_version = version;
  } else if (proto::Outcome outcome; outcome.ParseFromArray(input.data(), size)) {
    contents.outcomes.push_back(std::move(outcome));
  }
}

void append_record(std::uint16_t version, const google::protobuf::MessageLite& message,
                   std::string& journal) {
  const std::string body = message.SerializeAsString();
  CHECK(body.size() <= std::numeric_limits<std::uint16_t>::max());
  journal += kMagic;
  append_fields(journal, version, static_cast<std::uint16_t>(body.size()),
                compute_checksum(version, body));
  journal += body;
}

bool may_have_moved_item(const proto::Outcome& outcome) {
  return outcome.kind() != proto::Outcome::KIND_FAILED &&
         outcome.kind() != proto::Outcome::KIND_PERMIT_UNUSED;
}

}  // namespace

bool is_same_attempt(const proto::AttemptKey& left, const proto::AttemptKey& right) {
  return left.attempt() == right.attempt() && left.task_id() == right.task_id();
}

void append_journal_record(const proto::Outcome& outcome, std::string& journal) {
  append_record(kOutcomeVersion, outcome, journal);
}

JournalContents parse_journal(std::string_view journal) {
  JournalContents contents;
  for (std::size_t offset = journal.find(kMagic); offset != std::string_view::npos;
       offset = journal.find(kMagic)) {
    contents.is_damaged |= offset > 0;
    journal.remove_prefix(offset + kMagic.size());
    consume_record(journal, contents);
  }
  contents.is_damaged |= !journal.empty();
  return contents;
}

bool is_text_file(std::string_view content) {
  return content.size() >= kMagic.size() + sizeof(kOutcomeVersion) &&
         content.find('\0') == std::string_view::npos &&
         content.find(kMagic) == std::string_view::npos;
}

OutcomeJournal::OutcomeJournal(std::string_view journal, RobotEnvironment& environment)
    : environment_(environment), needs_rewrite_(!journal.empty()) {
  const JournalContents contents = parse_journal(journal);
  grip_record_ = contents.grip_record;
  membership_ = contents.membership;
  std::set<std::pair<std::string, std::uint64_t>> keys;
  const auto insert_key = [&](const proto::Outcome& outcome) {
    return keys.emplace(outcome.key().task_id(), outcome.key().attempt()).second;
  };
  for (const proto::JournalRecord& record : contents.saved_records) {
    if (insert_key(record.outcome())) {
      retain_record(record);
    }
  }
  std::ranges::copy_if(contents.outcomes, std::back_inserter(outcomes_), insert_key);
  coverage_ = PermitCoverage(contents.coverage);
  // Without permit numbers, nothing reveals an old copy of the journal or the work of a clone.
  if (contents.is_damaged || contents.coverage.has_unnumbered_permits()) {
    coverage_.record_gap();
  }
}

std::optional<std::uint32_t> OutcomeJournal::get_saved_generation() const {
  return saved_records_.empty() ? std::nullopt : std::optional(saved_generation_);
}

void OutcomeJournal::add_permit_request(const proto::AttemptKey& key, std::uint64_t permit_number,
                                        const proto::LedgerPosition& position) {
  if (coverage_.get_record().has_open_attempt()) {
    // A restart has ended that attempt, and the ledger holds it as in doubt by now.
    proto::JournalRecord record;
    *record.mutable_outcome()->mutable_key() = coverage_.get_record().open_attempt();
    record.mutable_outcome()->set_kind(proto::Outcome::KIND_UNKNOWN);
    *record.mutable_saved_position() = position;
    retain_record(record);
    unwritten_records_ += saved_records_.back();
  }
  coverage_.open_attempt(key, permit_number);
  append_coverage();
}

void OutcomeJournal::append_coverage() {
  append_record(kCoverageVersion, coverage_.get_record(), unwritten_records_);
  coverage_.mark_written();
  ++obsolete_record_count_;
}

bool OutcomeJournal::add_outcome(const proto::Outcome& outcome) {
  if (find_outcome(outcomes_, outcome.key()) != outcomes_.end()) {
    return false;
  }
  outcomes_.push_back(outcome);
  append_journal_record(outcome, unwritten_records_);
  if (is_same_attempt(coverage_.get_record().open_attempt(), outcome.key())) {
    coverage_.close_attempt();
  }
  return true;
}

std::size_t OutcomeJournal::handle_sync_reply(const proto::SyncReply& reply) {
  if (reply.has_restored_position() && reply.position().generation() != saved_generation_) {
    change_generation(reply.position().generation(), reply.restored_position());
  }
  if (reply.has_membership() &&
      !(membership_ && is_older_membership(reply.membership(), *membership_))) {
    membership_ = reply.membership();
    append_record(kMembershipVersion, *membership_, unwritten_records_);
    ++obsolete_record_count_;
  }
  std::size_t saved_count = 0;
  for (int index = 0; index < reply.saved_outcomes_size(); ++index) {
    saved_count += mark_saved(reply, index) ? 1 : 0;
  }
  coverage_.handle_sync_reply(reply);
  // The threshold grows with the file, so the bytes written per outcome stay constant.
  needs_rewrite_ |= obsolete_record_count_ >=
                    std::max(kMinObsoleteRecordCount, saved_records_.size() + outcomes_.size());
  return saved_count;
}

bool OutcomeJournal::mark_saved(const proto::SyncReply& reply, int index) {
  const auto outcome = find_outcome(outcomes_, reply.saved_outcomes(index));
  if (outcome == outcomes_.end()) {
    return false;
  }
  if (may_have_moved_item(*outcome)) {
    proto::JournalRecord record;
    *record.mutable_outcome() = std::move(*outcome);
    if (index < reply.feed_positions_size() && reply.feed_positions(index).pick_count() > 0) {
      *record.mutable_outcome()->add_feed_positions() = reply.feed_positions(index);
    }
    if (reply.has_position()) {
      *record.mutable_saved_position() = reply.position();
    }
    retain_record(record);
    unwritten_records_ += saved_records_.back();
  }
  outcomes_.erase(outcome);
  ++obsolete_record_count_;
  return true;
}

void OutcomeJournal::retain_record(const proto::JournalRecord& record) {
  const std::uint32_t generation = record.saved_position().generation();
  saved_generation_ = std::min(get_saved_generation().value_or(generation), generation);
  append_record(kSavedRecordVersion, record, saved_records_.emplace_back());
  if (saved_records_.size() > kMaxSavedOutcomeCount) {
    saved_records_.pop_front();
    ++obsolete_record_count_;
  }
}

void OutcomeJournal::change_generation(std::uint32_t generation,
                                       const proto::LedgerPosition& restored_position) {
  bool follows_dropped_record = saved_records_.size() + outcomes_.size() >= kMaxSavedOutcomeCount;
  proto::JournalRecord record;
  for (const std::string& bytes : std::exchange(saved_records_, {})) {
    CHECK(record.ParseFromString(bytes.substr(kHeaderBytes)));
    const proto::LedgerPosition& position = record.saved_position();
    // At an equal pick_count, an outcome other than a pick can be newer than the backup.
    const bool is_in_backup = record.has_saved_position() &&
                              position.generation() == restored_position.generation() &&
                              position.pick_count() < restored_position.pick_count();
    if (is_in_backup || position.generation() == generation) {
      record.mutable_saved_position()->set_generation(generation);
      retain_record(record);
    } else {
      outcomes_.push_back(std::move(*record.mutable_outcome()));
      if (follows_dropped_record) {
        coverage_.record_gap();
      }
    }
    follows_dropped_record = false;
  }
  needs_rewrite_ = true;
}

void OutcomeJournal::set_grip_record(const proto::GripRecord& record) {
  if (record.SerializeAsString() != grip_record_.SerializeAsString()) {
    grip_record_ = record;
    append_record(kGripRecordVersion, record, unwritten_records_);
    // A gripper can change its grip any number of times while no sync reply arrives.
    grip_record_bytes_ += kHeaderBytes + record.ByteSizeLong();
    needs_rewrite_ |= grip_record_bytes_ > kMaxGripRecordBytes;
  }
}

void OutcomeJournal::flush_records(RobotTime now) {
  if (now < get_next_deadline()) {
    return;
  }
  if (needs_rewrite_) {
    unwritten_records_.clear();
    for (const std::string& record : saved_records_) {
      unwritten_records_ += record;
    }
    for (const proto::Outcome& outcome : outcomes_) {
      append_journal_record(outcome, unwritten_records_);
    }
    if (grip_record_.ByteSizeLong() > 0) {
      append_record(kGripRecordVersion, grip_record_, unwritten_records_);
    }
    if (membership_) {
      append_record(kMembershipVersion, *membership_, unwritten_records_);
    }
    obsolete_record_count_ = grip_record_bytes_ = 0;
  }
  if (needs_rewrite_ || coverage_.is_modified()) {
    append_coverage();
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
  return !is_writing_ && (needs_rewrite_ || coverage_.is_modified() || !unwritten_records_.empty())
             ? retry_time_
             : RobotTime::max();
}

}  // namespace fleetbrain
