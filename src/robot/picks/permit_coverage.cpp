#include "robot/picks/permit_coverage.h"

#include <algorithm>

namespace fleetbrain {
namespace {

using PermitRange = proto::JournalCoverage::PermitRange;

constexpr int kMaxRangeCount = 16;

bool contains_number(const PermitRange& range, std::uint64_t permit_number) {
  return range.first_number() <= permit_number && permit_number <= range.last_number();
}

auto get_sort_key(const proto::LedgerPosition& position) {
  return std::pair(position.generation(), position.pick_count());
}

}  // namespace

bool may_have_moved_item(const proto::Outcome& outcome) {
  return outcome.kind() != proto::Outcome::KIND_FAILED &&
         outcome.kind() != proto::Outcome::KIND_PERMIT_UNUSED;
}

PermitCoverage::PermitCoverage(proto::JournalCoverage record) : record_(std::move(record)) {
  if (record_.permit_ranges().empty() && record_.last_permit_number() != 0) {
    add_range(1, record_.last_permit_number());
  }
}

PermitRange& PermitCoverage::add_range(std::uint64_t first_number, std::uint64_t last_number) {
  if (record_.permit_ranges_size() >= kMaxRangeCount) {
    record_.mutable_permit_ranges()->DeleteSubrange(0, 1);
  }
  PermitRange& range = *record_.add_permit_ranges();
  range.set_first_number(first_number);
  range.set_last_number(last_number);
  return range;
}

void PermitCoverage::record_gap() { modify_record().clear_first_boot_count(); }

void PermitCoverage::add_dropped_position(const proto::LedgerPosition& position) {
  if (get_sort_key(position) > get_sort_key(record_.dropped_position())) {
    *record_.mutable_dropped_position() = position;
  }
}

void PermitCoverage::check_dropped_records(const proto::SyncReply& reply) {
  if (!reply.has_held_dropped_position() ||
      get_sort_key(reply.held_dropped_position()) != get_sort_key(record_.dropped_position())) {
    record_gap();
    record_.clear_dropped_position();  // It belongs to a history that this one does not continue.
  }
}

void PermitCoverage::open_attempt(const proto::AttemptKey& key, std::uint64_t permit_number,
                                  const proto::LedgerPosition& position) {
  const std::uint32_t generation = position.generation();
  *modify_record().mutable_open_attempt() = key;
  *record_.mutable_request_position() = position;
  record_.set_last_permit_number(std::max(record_.last_permit_number(), permit_number));
  if (permit_number == 0) {
    return;
  }
  bool has_range = false;
  for (PermitRange& range : *record_.mutable_permit_ranges()) {
    if (range.has_generation() && range.generation() == generation) {
      range.set_last_number(std::max(range.last_number(), permit_number));
      has_range = true;
    } else if (contains_number(range, permit_number)) {
      range.set_last_number(permit_number - 1);  // The range spans several generations.
    }
  }
  if (!has_range) {
    add_range(permit_number, permit_number).set_generation(generation);
  }
}

void PermitCoverage::close_attempt() { modify_record().clear_open_attempt(); }

void PermitCoverage::add_ledger_id(std::uint64_t ledger_id) {
  if (ledger_id != 0 && std::ranges::count(record_.owner().ledger_ids(), ledger_id) == 0) {
    modify_record().mutable_owner()->add_ledger_ids(ledger_id);
  }
}

void PermitCoverage::set_taken_over(bool is_taken_over) {
  if (is_taken_over != record_.is_taken_over()) {
    modify_record().set_is_taken_over(is_taken_over);
  }
}

void PermitCoverage::add_assignment_position(proto::Outcome& outcome) const {
  if (record_.has_request_position() && may_have_moved_item(outcome) &&
      !outcome.has_assignment_position() && outcome.feed_positions().empty()) {
    *outcome.mutable_assignment_position() = record_.request_position();
  }
}

proto::LedgerPosition PermitCoverage::get_known_position(
    const proto::LedgerPosition& saved_position) const {
  // The saved records can then be those of another ledger.
  if (record_.owner().ledger_ids().empty() || !record_.has_request_position()) {
    return {};
  }
  proto::LedgerPosition position = record_.request_position();
  if (saved_position.generation() == position.generation()) {
    position.set_pick_count(std::max(position.pick_count(), saved_position.pick_count()));
  }
  return position;
}

void PermitCoverage::fill_boot_request(proto::BootRequest& request) const {
  request.set_sdk_version(FLEETBRAIN_SDK_VERSION);
  request.set_journal_boot_count(record_.last_boot_count());
  request.set_is_taken_over(record_.is_taken_over());
}

void PermitCoverage::handle_accepted_boot(const proto::BootReply& reply) {
  is_report_saved_ = false;
  // Another robot or ledger has issued the journal's boot count, and so its permit numbers.
  if (record_.is_owner_unconfirmed() && record_.last_boot_count() >= reply.boot_count()) {
    record_.clear_last_permit_number();
    record_.clear_permit_ranges();
    record_gap();
  }
  record_.clear_is_owner_unconfirmed();
  modify_record().set_last_boot_count(reply.boot_count());
  record_.set_has_unnumbered_permits(!reply.has_last_permit_number());
  // The journal is an old copy, or another process has worked as this robot.
  const std::uint64_t number = reply.last_permit_number();
  if (number != 0 && std::ranges::none_of(record_.permit_ranges(), [&](const PermitRange& range) {
        return contains_number(range, number);
      })) {
    add_range(std::min(record_.last_permit_number() + 1, number), number);
    record_.set_last_permit_number(std::max(record_.last_permit_number(), number));
    record_gap();
  }
}

void PermitCoverage::fill_sync_request(proto::SyncRequest& request) const {
  if (record_.has_dropped_position()) {
    *request.mutable_dropped_position() = record_.dropped_position();
  }
  if (!is_report_saved_) {
    *request.mutable_coverage() = record_;
    request.mutable_coverage()->clear_owner();
    request.mutable_coverage()->clear_permit_ranges();
    request.mutable_coverage()->clear_dropped_position();
    request.mutable_coverage()->clear_is_taken_over();
    if (!record_.has_open_attempt()) {
      request.mutable_coverage()->clear_request_position();
    }
  }
}

void PermitCoverage::handle_sync_reply(const proto::SyncReply& reply) {
  if (reply.boot_status() != proto::SyncReply::BOOT_STATUS_CURRENT) {
    return;
  }
  is_report_saved_ |= reply.is_report_saved();
  // Every gap is found by the first such reply of a boot, which precedes its first permit.
  if (record_.first_boot_count() == 0) {
    modify_record().set_first_boot_count(record_.last_boot_count());
  }
}

proto::JournalCoverage& PermitCoverage::modify_record() {
  is_modified_ = true;
  return record_;
}

void set_saved_position(const proto::LedgerPosition& position, proto::JournalRecord& record) {
  *record.mutable_saved_position() = position;
  proto::Outcome& outcome = *record.mutable_outcome();
  if (outcome.kind() == proto::Outcome::KIND_UNKNOWN && !outcome.has_assignment_position()) {
    *outcome.mutable_assignment_position() = position;
  }
}

}  // namespace fleetbrain
