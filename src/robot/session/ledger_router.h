#pragma once

#include <optional>
#include <vector>

#include "robot/session/chunk_session.h"
#include "robot/session/seed_selector.h"

namespace fleetbrain {

// Chooses the brain that forwards a robot's ledger calls: the owner while it answers, otherwise the
// standby or a seed brain. Another brain's reply also tells the FailoverDetector that the robot's
// own link works.
class LedgerRouter {
 public:
  LedgerRouter(const SessionContext& context, SeedSelector seeds)
      : context_(context), seeds_(std::move(seeds)) {}

  // A call that is still unanswered at `retry_time` moves the next one to another route.
  void send_call(RobotTime now, const proto::UplinkMessage& message, RobotTime retry_time,
                 SessionState session_state);
  // `source` has relayed the ledger's reply to a call.
  void record_reply(RobotTime now, const Endpoint& source);
  // Sends the next call to the owner, and forgets the unanswered calls.
  void reset_route();
  // Sends the next call by another route if a call is unanswered.
  void expire_unanswered_call(RobotTime now);

  void replace_seeds(SeedSelector seeds) { seeds_ = std::move(seeds); }
  // As SyncReply.remote_seed, which may be empty.
  void set_remote_seed(const proto::Grant& address);
  [[nodiscard]] const Endpoint& get_seed(std::size_t index) const { return seeds_.get_seed(index); }
  void probe_reference_brains(RobotTime now);
  void handle_probe_reply(RobotTime now, const Endpoint& source);

 private:
  void change_route(RobotTime now, SessionState session_state);
  void send_probe(RobotTime now, const Endpoint& endpoint);
  // Returns false if no round of probes is due.
  bool probe_seeds(RobotTime now);
  void record_reference_reply(const Endpoint& source);
  // The brain that gets the calls answers no probes.
  [[nodiscard]] bool is_route_silent() const;
  [[nodiscard]] bool is_owner_reachable() const;

  SessionContext context_;
  SeedSelector seeds_;
  RobotTime timeout_time_ = RobotTime::max();  // Of the oldest unanswered call on this route.
  std::uint32_t route_index_ = 0;              // 0 is the owner.
  std::optional<Endpoint> alternate_route_;    // Receives the calls instead of the owner.
  int alternate_route_call_count_ = 0;         // Answered calls since route_index_ left 0.
};

}  // namespace fleetbrain
