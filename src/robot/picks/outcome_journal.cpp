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
constexpr std::uint16_t kForeignRecordVersion = 7;
constexpr Duration kRetryInterval = 1s;
constexpr Duration kWriteTimeout = 1s;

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
  if (version == kCoverageVersion && size == 0) {
    contents.has_writer_marker = true;
  } else if (version == kCoverageVersion) {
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
  } else if (version == kForeignRecordVersion) {
    if (proto::ForeignRecord record; record.ParseFromArray(input.data(), size)) {
      contents.foreign_records.push_back(std::move(record));
    }
  } else if (version != kOutcomeVersion) {
    contents.unsupported_version = version;
  } else if (proto::Outcome outcome; outcome.ParseFromArray(input.data(), size)) {
    contents.outcomes.push_back(std::move(outcome));
  }
}

bool starts_with_intact_record(std::string_view journal) {
  if (!journal.starts_with(kMagic)) {
    return false;
  }
  journal.remove_prefix(kMagic.size());
  JournalContents contents;
  consume_record(journal, contents);
  return !contents.is_damaged;
}

void append_record(std::uint16_t version, std::string_view body, std::string& journal) {
  CHECK(body.size() <= std::numeric_limits<std::uint16_t>::max());
  journal += kMagic;
  append_fields(journal, version, static_cast<std::uint16_t>(body.size()),
                compute_checksum(version, body));
  journal += body;
}

void append_record(std::uint16_t version, const google::protobuf::MessageLite& message,
                   std::string& journal) {
  append_record(version, message.SerializeAsString(), journal);
}

}  // namespace

bool is_same_attempt(const proto::AttemptKey& left, const proto::AttemptKey& right) {
  return left.attempt() == right.attempt() && left.task_id() == right.task_id();
}

bool is_same_owner(const proto::JournalOwner& left, const proto::JournalOwner& right) {
  return left.site_id() == right.site_id() && left.robot_id() == right.robot_id() &&
         (left.ledger_ids().empty() || right.ledger_ids().empty() ||
          std::ranges::find_first_of(left.ledger_ids(), right.ledger_ids()) !=
              left.ledger_ids().end());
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

void mark_grip_record_stale(std::string& journal) {
  if (proto::GripRecord record = parse_journal(journal).grip_record; !record.grippers().empty()) {
    record.set_is_stale(true);
    append_record(kGripRecordVersion, record, journal);
  }
}

bool is_text_file(std::string_view content) {
  return content.size() >= kMagic.size() + sizeof(kOutcomeVersion) &&
         content.find('\0') == std::string_view::npos &&
         content.find_first_not_of('\xFF') != std::string_view::npos &&
         content.find(kMagic) == std::string_view::npos;
}

OutcomeJournal::OutcomeJournal(std::string_view journal, const RobotIdentity& identity,
                               RobotEnvironment& environment)
    : environment_(environment), needs_rewrite_(!journal.empty()), is_file_empty_(journal.empty()) {
  JournalContents contents = parse_journal(journal);
  if (!contents.has_writer_marker && starts_with_intact_record(journal)) {
    contents.coverage.clear_owner();
    contents.coverage.clear_permit_ranges();
    contents.coverage.clear_dropped_position();
    contents.coverage.clear_request_position();
  }
  if (contents.is_damaged) {
    contents.coverage.clear_request_position();  // The journal can have lost a later request.
  }
  proto::JournalOwner owner;
  owner.set_site_id(identity.site_id.value);
  owner.set_robot_id(identity.robot_id.value);
  // The grip belongs to the arm, whatever its credentials are.
  grip_record_ = contents.grip_record;
  if (contents.is_damaged && !grip_record_.grippers().empty()) {
    grip_record_.set_is_stale(true);
  }
  for (const proto::ForeignRecord& record : contents.foreign_records) {
    add_foreign_record(record.owner(), record.version(), record.body());
  }
  // A journal of a release before 0.4.0 names no owner, and is adopted.
  load_contents(contents, contents.coverage.has_owner() ? contents.coverage.owner() : owner);
  if (grip_record_.has_attempt() && !grip_record_.has_attempt_owner()) {
    *grip_record_.mutable_attempt_owner() = get_owner();
  }
  if (!is_same_owner(get_owner(), owner)) {
    change_owner(owner);
  }
}

void OutcomeJournal::load_contents(const JournalContents& contents,
                                   const proto::JournalOwner& owner) {
  saved_records_.clear();
  outcomes_.clear();
  proto::JournalCoverage coverage = contents.coverage;
  if (!coverage.has_owner() && coverage.last_boot_count() != 0) {
    coverage.set_is_owner_unconfirmed(true);
  }
  *coverage.mutable_owner() = owner;
  coverage_ = PermitCoverage(std::move(coverage));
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
  for (proto::Outcome& outcome : outcomes_) {
    coverage_.add_assignment_position(outcome);
  }
  interrupted_attempt_ = contents.coverage.open_attempt();
  // Without permit numbers, nothing reveals an old copy of the journal or the work of a clone.
  if (contents.is_damaged || contents.coverage.has_unnumbered_permits()) {
    coverage_.record_gap();
  }
}

bool OutcomeJournal::is_foreign_ledger(std::uint64_t ledger_id) const {
  const auto& known_ids = get_owner().ledger_ids();
  return ledger_id != 0 && !known_ids.empty() && std::ranges::count(known_ids, ledger_id) == 0;
}

bool OutcomeJournal::set_ledger_id(std::uint64_t ledger_id) {
  if (!is_foreign_ledger(ledger_id)) {
    coverage_.add_ledger_id(ledger_id);
    return false;
  }
  proto::JournalOwner owner = get_owner();
  owner.clear_ledger_ids();
  owner.add_ledger_ids(ledger_id);
  change_owner(owner);
  return true;
}

void OutcomeJournal::change_owner(proto::JournalOwner owner) {
  const std::vector<proto::ForeignRecord> records =
      parse_journal(std::exchange(foreign_records_, {})).foreign_records;
  foreign_record_count_ = 0;
  // Until a boot reply names the ledger, the robot assumes the last one that it has worked for.
  const auto newest_record =
      std::find_if(records.rbegin(), records.rend(), [&](const auto& record) {
        return record.version() == kCoverageVersion && is_same_owner(record.owner(), owner);
      });
  if (newest_record != records.rend() && !newest_record->owner().ledger_ids().empty()) {
    owner = newest_record->owner();
  }
  std::string own_records;
  for (const proto::ForeignRecord& record : records) {
    if (is_same_owner(record.owner(), owner)) {
      append_record(static_cast<std::uint16_t>(record.version()), record.body(), own_records);
    } else {
      add_foreign_record(record.owner(), record.version(), record.body());
    }
  }
  for (const std::string& record : saved_records_) {
    add_foreign_record(get_owner(), kSavedRecordVersion, record.substr(kHeaderBytes));
  }
  for (const proto::Outcome& outcome : outcomes_) {
    add_foreign_record(get_owner(), kOutcomeVersion, outcome.SerializeAsString());
  }
  if (membership_) {
    add_foreign_record(get_owner(), kMembershipVersion, membership_->SerializeAsString());
  }
  add_foreign_record(get_owner(), kCoverageVersion, coverage_.get_record().SerializeAsString());
  load_contents(parse_journal(own_records), owner);
  if (find_outcome(outcomes_, coverage_.get_record().open_attempt()) != outcomes_.end()) {
    coverage_.close_attempt();
  }
  // The owner may have worked with another journal in the meantime.
  coverage_.record_gap();
  needs_rewrite_ = true;
}

void OutcomeJournal::add_foreign_record(const proto::JournalOwner& owner, std::uint32_t version,
                                        std::string body) {
  proto::ForeignRecord record;
  *record.mutable_owner() = owner;
  record.set_version(version);
  record.set_body(std::move(body));
  append_record(kForeignRecordVersion, record, foreign_records_);
  ++foreign_record_count_;
}

void OutcomeJournal::add_foreign_outcome(const proto::JournalOwner& owner,
                                         const proto::Outcome& outcome) {
  const std::size_t offset = foreign_records_.size();
  add_foreign_record(owner, kOutcomeVersion, outcome.SerializeAsString());
  unwritten_records_.append(foreign_records_, offset);
  unwritten_outcomes_.push_back(outcome);
}

std::string OutcomeJournal::list_unwritten_task_ids() const {
  std::string task_ids;
  for (const auto* outcomes : {&outcomes_in_write_, &unwritten_outcomes_}) {
    for (const proto::Outcome& outcome : *outcomes) {
      task_ids += (task_ids.empty() ? "\"" : ", \"") + outcome.key().task_id() + "\"";
    }
  }
  return task_ids;
}

std::optional<std::uint32_t> OutcomeJournal::get_saved_generation() const {
  return saved_records_.empty() ? std::nullopt : std::optional(saved_generation_);
}

proto::LedgerPosition OutcomeJournal::get_known_position() const {
  proto::JournalRecord record;
  CHECK(saved_records_.empty() ||
        record.ParseFromString(saved_records_.back().substr(kHeaderBytes)));
  return coverage_.get_known_position(record.saved_position());
}

void OutcomeJournal::add_permit_request(const proto::AttemptKey& key, std::uint64_t permit_number,
                                        const proto::LedgerPosition& position) {
  if (coverage_.get_record().has_open_attempt()) {
    // A restart has ended that attempt, and the ledger holds it as in doubt by now.
    proto::JournalRecord record;
    *record.mutable_outcome()->mutable_key() = coverage_.get_record().open_attempt();
    record.mutable_outcome()->set_kind(proto::Outcome::KIND_UNKNOWN);
    coverage_.add_assignment_position(*record.mutable_outcome());
    *record.mutable_saved_position() = position;
    retain_record(record);
    unwritten_records_ += saved_records_.back();
  }
  coverage_.open_attempt(key, permit_number, position);
  append_coverage();
}

void OutcomeJournal::append_coverage() {
  append_record(kCoverageVersion, coverage_.get_record(), unwritten_records_);
  coverage_.mark_written();
  // Each range counts as a record, so that their number does not affect the size of the file.
  obsolete_record_count_ += 1 + coverage_.get_record().permit_ranges_size();
}

bool OutcomeJournal::add_outcome(const proto::Outcome& outcome) {
  if (find_outcome(outcomes_, outcome.key()) != outcomes_.end()) {
    return false;
  }
  outcomes_.push_back(outcome);
  if (is_same_attempt(interrupted_attempt_, outcome.key())) {
    coverage_.add_assignment_position(outcomes_.back());
  }
  unwritten_outcomes_.push_back(outcome);
  append_journal_record(outcomes_.back(), unwritten_records_);
  if (is_same_attempt(coverage_.get_record().open_attempt(), outcome.key())) {
    coverage_.close_attempt();
  }
  return true;
}

std::size_t OutcomeJournal::handle_sync_reply(const proto::SyncReply& reply) {
  if (reply.has_restored_position() && reply.position().generation() != saved_generation_) {
    change_generation(reply);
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
                    std::max(kMinObsoleteRecordCount,
                             saved_records_.size() + outcomes_.size() + foreign_record_count_);
  return saved_count;
}

bool OutcomeJournal::mark_saved(const proto::SyncReply& reply, int index) {
  const auto outcome = find_outcome(outcomes_, reply.saved_outcomes(index));
  if (outcome == outcomes_.end()) {
    return false;
  }
  for (auto* outcomes : {&outcomes_in_write_, &unwritten_outcomes_}) {
    if (const auto entry = find_outcome(*outcomes, outcome->key()); entry != outcomes->end()) {
      outcomes->erase(entry);
    }
  }
  if (may_have_moved_item(*outcome)) {
    proto::JournalRecord record;
    *record.mutable_outcome() = std::move(*outcome);
    if (index < reply.feed_positions_size() && reply.feed_positions(index).pick_count() > 0) {
      *record.mutable_outcome()->add_feed_positions() = reply.feed_positions(index);
    }
    if (reply.has_position()) {
      set_saved_position(reply.position(), record);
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
    proto::JournalRecord oldest_record;
    CHECK(oldest_record.ParseFromString(saved_records_.front().substr(kHeaderBytes)));
    // A change of generation rewrites saved_position, but no feed position.
    const auto& feed_positions = oldest_record.outcome().feed_positions();
    coverage_.add_dropped_position(feed_positions.empty() ? oldest_record.saved_position()
                                                          : *feed_positions.rbegin());
    saved_records_.pop_front();
    ++obsolete_record_count_;
  }
}

void OutcomeJournal::change_generation(const proto::SyncReply& reply) {
  const std::uint32_t generation = reply.position().generation();
  const proto::LedgerPosition& restored_position = reply.restored_position();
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
        coverage_.check_dropped_records(reply);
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
  has_failed_ |= is_writing_ && now - write_start_time_ >= kWriteTimeout;
  if (now < get_next_deadline()) {
    return;
  }
  if (needs_rewrite_) {
    unwritten_records_ = foreign_records_;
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
  if (std::exchange(is_file_empty_, false) || needs_rewrite_) {
    std::string writer_marker;
    append_record(kCoverageVersion, "", writer_marker);
    unwritten_records_.insert(0, writer_marker);
  }
  is_writing_ = true;
  write_start_time_ = now;
  std::ranges::move(std::exchange(unwritten_outcomes_, {}), std::back_inserter(outcomes_in_write_));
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
  } else {
    outcomes_in_write_.clear();
  }
}

RobotTime OutcomeJournal::get_next_deadline() const {
  return !is_writing_ && (needs_rewrite_ || coverage_.is_modified() || !unwritten_records_.empty())
             ? retry_time_
             : RobotTime::max();
}

}  // namespace fleetbrain
