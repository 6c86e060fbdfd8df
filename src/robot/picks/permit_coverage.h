#pragma once

#include <utility>

#include "proto/robot_ledger.pb.h"

namespace fleetbrain {

bool may_have_moved_item(const proto::Outcome& outcome);

// Tracks from which boot on the journal accounts for every permit of the robot. After a restore,
// the ledger decides from that whether the robot's report is complete.
class PermitCoverage {
 public:
  explicit PermitCoverage(proto::JournalCoverage record = {});

  [[nodiscard]] const proto::JournalCoverage& get_record() const { return record_; }
  // True if the record has changed since the last call of mark_written.
  [[nodiscard]] bool is_modified() const { return is_modified_; }
  void mark_written() { is_modified_ = false; }

  // The journal may lack a permit of this boot or an earlier one.
  void record_gap();
  // The journal has dropped a record that was saved at `position`. The next rewrite stores that.
  void add_dropped_position(const proto::LedgerPosition& position);
  // For a reply with a restored_position that precedes the journal's oldest record.
  void check_dropped_records(const proto::SyncReply& reply);
  void open_attempt(const proto::AttemptKey& key, std::uint64_t permit_number,
                    const proto::LedgerPosition& position);
  void close_attempt();
  void add_ledger_id(std::uint64_t ledger_id);
  void set_taken_over(bool is_taken_over);

  // For an outcome from before the restart. The journal may be an old copy, and the position lets
  // the ledger tell a purged attempt from an erased one.
  void add_assignment_position(proto::Outcome& outcome) const;
  // `saved_position` is that of the journal's newest saved record.
  [[nodiscard]] proto::LedgerPosition get_known_position(
      const proto::LedgerPosition& saved_position) const;
  void fill_boot_request(proto::BootRequest& request) const;
  void handle_accepted_boot(const proto::BootReply& reply);
  void fill_sync_request(proto::SyncRequest& request) const;
  void handle_sync_reply(const proto::SyncReply& reply);

 private:
  proto::JournalCoverage::PermitRange& add_range(std::uint64_t first_number,
                                                 std::uint64_t last_number);
  proto::JournalCoverage& modify_record();

  proto::JournalCoverage record_;
  bool is_modified_ = false;
  bool is_report_saved_ = false;  // In this boot.
};

// A doubt has no feed position, so `position` also shows later that a purge has removed its task.
void set_saved_position(const proto::LedgerPosition& position, proto::JournalRecord& record);

}  // namespace fleetbrain
