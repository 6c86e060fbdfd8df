#pragma once

#include <optional>
#include <vector>

#include "robot/control/shared_state.h"
#include "robot/picks/outcome_journal.h"

namespace fleetbrain {

void encode_attempt_key(const RobotTask& task, proto::AttemptKey& key);

// The session half's state of the open attempt, between the ledger and the PermitGate.
class AttemptTracker {
 public:
  AttemptTracker(SharedState& shared, OutcomeJournal& journal)
      : shared_(shared), journal_(journal), ledger_position_(journal.get_known_position()) {}

  // Opens an attempt of an earlier boot, whose permit has been used. Returns 0 if the journal has
  // its outcome.
  AttemptNumber restore_attempt(const proto::Assignment& assignment,
                                const proto::JournalOwner& owner);
  // Forgets what the previous ledger has said. An open attempt keeps its owner.
  void handle_owner_change();
  // Takes over what the tick half has done with the attempt.
  void read_progress();
  void handle_sync_reply(const proto::SyncReply& reply, bool may_accept_assignment);
  // Ends an attempt that has no permit. One with a permit ends only by the tick half's outcome.
  void withdraw_attempt();

  // The first call after the tick half has asked for the permit starts the permit's lifetime.
  void fill_sync_request(RobotTime now, proto::SyncRequest& request);
  void fill_chunk_request(const MotionSnapshot& snapshot, proto::ChunkRequest& request) const;

  [[nodiscard]] AttemptNumber get_attempt() const { return offer_.number; }
  // Of the open attempt. No other owner learns of the attempt or of its outcome.
  [[nodiscard]] const proto::JournalOwner& get_owner() const { return owner_; }
  [[nodiscard]] bool has_attempt() const { return offer_.number != AttemptNumber{}; }
  // The newest SyncReply.has_waiting_task.
  [[nodiscard]] bool has_waiting_task() const { return has_waiting_task_; }
  [[nodiscard]] bool is_waiting_for_permit() const {
    return is_permit_requested_ && !offer_.permit_expiry;
  }
  [[nodiscard]] AttemptNumber get_permitted_attempt() const {
    return offer_.permit_expiry ? offer_.number : AttemptNumber{};
  }
  // nullptr unless `number` is the open attempt.
  [[nodiscard]] const RobotTask* find_open_task(AttemptNumber number) const {
    return has_attempt() && number == offer_.number ? &offer_.task : nullptr;
  }
  // Changes whenever the ledger has something to learn.
  [[nodiscard]] std::uint32_t get_revision() const { return revision_; }

 private:
  [[nodiscard]] bool is_open_attempt(const proto::AttemptKey& key) const;
  [[nodiscard]] bool has_foreign_owner() const {
    return !is_same_owner(owner_, journal_.get_owner());
  }
  void accept_assignment(const proto::Assignment& assignment);
  void open_attempt(const proto::Assignment& assignment, const proto::JournalOwner& owner);
  void finish_attempt(proto::Outcome::Kind kind);
  void clear_attempt();
  void publish_offer();

  SharedState& shared_;
  OutcomeJournal& journal_;
  AttemptOffer offer_;
  proto::JournalOwner owner_;
  AttemptNumber newest_number_;
  bool has_waiting_task_ = false;
  bool is_permit_requested_ = false;
  bool is_restored_ =
      false;  // The ledger holds the attempt as in_doubt, and needs only its outcome.
  std::optional<RobotTime> permit_request_time_;
  std::uint64_t permit_number_ = 0;  // SyncReply.permit_number of the open attempt.
  std::uint32_t revision_ = 0;
  proto::LedgerPosition ledger_position_;  // Of the newest reply, or else from the journal.
  // Oldest first. A deposed or restored ledger can offer one of these attempts again.
  std::vector<proto::Outcome> recent_outcomes_;
};

}  // namespace fleetbrain
