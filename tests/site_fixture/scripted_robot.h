#pragma once

#include <string>

#include "site_fixture/test_site.h"

namespace fleetbrain {

// The ledger calls of one robot, one at a time. Tests may edit `state`, the next sync.
class ScriptedRobot {
 public:
  ScriptedRobot(TestSite& site, std::uint32_t robot_id) : site_(site), robot_id_(robot_id) {}

  proto::LedgerRequest make_boot_request(char nonce_byte, std::uint32_t expected_boot_count) const;
  // Boots with a blank disk, and starts under cloud control.
  proto::BootReply boot_robot();

  // Takes the next sync_id.
  proto::LedgerRequest make_sync_request();
  // Sends `state`, once more if the leader is new, and updates it from the reply.
  proto::SyncReply send_sync();

  // Returns the attempt, which is empty if there is no task.
  proto::AttemptKey take_task();
  // As take_task, but advances the time, by at most the longest backoff, until there is a task.
  proto::AttemptKey wait_for_task();
  // Waits for a task, and takes its permit.
  proto::AttemptKey start_task();
  // Adds the outcome to `state`, and ends that attempt.
  void add_outcome(const proto::AttemptKey& key, proto::Outcome::Kind kind);
  proto::SyncReply report_outcome(const proto::AttemptKey& key, proto::Outcome::Kind kind);
  // Returns the task's id.
  std::string pick_task();

  proto::SyncRequest state;
  std::uint32_t key_generation = 0;

 private:
  proto::LedgerRequest make_request() const;
  void end_attempt();
  void apply_reply(const proto::SyncReply& reply);

  TestSite& site_;
  std::uint32_t robot_id_;
};

}  // namespace fleetbrain
