#pragma once

#include "ledger/retention_fixture.h"
#include "ledger/state/state_records.h"

namespace fleetbrain {

// A site of release 0.4.0, whose purges release ids. This release restores its backups.
class ReleasedIdTest : public RetentionTest {
 protected:
  ReleasedIdTest() : RetentionTest(kLedgerVersion4) {}

  // Before the upgrade, commits the command that a leader of release 0.4.0 would.
  std::uint32_t purge_task(const std::string& id) override {
    if (site.common_ledger_version != kLedgerVersion4) {
      return RetentionTest::purge_task(id);
    }
    proto::Command command;
    command.set_format_version(kLedgerVersion4);
    command.set_time_ms(to_unix_milliseconds(site.get_wall_time()));
    proto::PurgeRequest& request = *command.add_operations()->mutable_purge_tasks();
    request.add_ids(id);
    request.set_closed_before_ms(command.time_ms() - *site.config->tasks.retention / 1ms);
    return site.commit_command(command.SerializeAsString()).front().purged_task_count();
  }
  void restore_backup(const MemoryStateStore& backup) override {
    site.common_ledger_version = restored_version;
    RetentionTest::restore_backup(backup);
  }

  // Tests in which release 0.4.0 purges after a restore set kLedgerVersion4.
  std::uint32_t restored_version = kMaxLedgerVersion;
};

}  // namespace fleetbrain
