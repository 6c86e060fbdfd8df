#include "robot/picks/permit_coverage.h"

#include <algorithm>

namespace fleetbrain {

void PermitCoverage::record_gap() { modify_record().clear_first_boot_count(); }

void PermitCoverage::open_attempt(const proto::AttemptKey& key, std::uint64_t permit_number) {
  *modify_record().mutable_open_attempt() = key;
  record_.set_last_permit_number(std::max(record_.last_permit_number(), permit_number));
}

void PermitCoverage::close_attempt() { modify_record().clear_open_attempt(); }

void PermitCoverage::fill_boot_request(proto::BootRequest& request) const {
  request.set_sdk_version(FLEETBRAIN_SDK_VERSION);
  request.set_journal_boot_count(record_.last_boot_count());
}

void PermitCoverage::handle_accepted_boot(const proto::BootReply& reply) {
  is_report_saved_ = false;
  modify_record().set_last_boot_count(reply.boot_count());
  record_.set_has_unnumbered_permits(!reply.has_last_permit_number());
  // The journal is an old copy, or another process has worked as this robot.
  if (reply.last_permit_number() > record_.last_permit_number()) {
    record_.set_last_permit_number(reply.last_permit_number());
    record_gap();
  }
}

void PermitCoverage::fill_sync_request(proto::SyncRequest& request) const {
  if (!is_report_saved_) {
    *request.mutable_coverage() = record_;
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

}  // namespace fleetbrain
