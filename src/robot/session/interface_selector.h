#pragma once

#include <optional>
#include <vector>

#include "robot/session/interface_prober.h"
#include "robot/session/ledger_router.h"

namespace fleetbrain {

// Probes the network interfaces that carry no requests, and chooses the one that does; see
// docs/guides/second_radio.md. It does nothing for a robot with fewer than two.
//
//   The active interface                        The robot changes to the first one on which
//   gets no reply from any brain                any brain answers
//   gets none from the owner                    the owner answers
//   passes probes, but fails requests           the owner answers, and whose hold-down has ended
//   has spent its byte budget                   any brain answers, or else the first one
//   works, but is not the first one             probes are stable, and whose hold-down has ended
//   is not the first one, and has no chunk      a preferred one answers promptly
class InterfaceSelector {
 public:
  enum class Change : std::uint8_t { kNone, kReturn, kFailover };

  // Draws from `secure_random` only if the robot has several interfaces.
  InterfaceSelector(const SessionContext& context, const ChunkSession& chunks,
                    const LedgerRouter& router, SecureRandom& secure_random);

  // Returns false if the reply is to a probe of another part of the session.
  bool handle_probe_reply(RobotTime now, std::size_t interface_index,
                          const proto::ProbeReply& reply);
  // Changes the interface if that is due, and sends the probes that are.
  Change handle_timeout(RobotTime now) {
    return interfaces_.empty() ? Change::kNone : update_selection(now);
  }
  [[nodiscard]] RobotTime get_next_deadline() const { return deadline_; }

  [[nodiscard]] std::vector<InterfaceStatus> list_interfaces() const;
  // Sets the fields on interfaces.
  void fill_link_report(proto::LinkReport& report) const;

 private:
  struct Interface {
    InterfaceProber prober;
    RobotTime next_probe_time = RobotTime::min();  // While the active interface works.
    RobotTime hold_down_end_time = RobotTime::min();
    int failure_count = 0;   // Each doubles the hold-down.
    bool was_silent = true;  // Otherwise its newest failure was that of requests alone.
  };

  Change update_selection(RobotTime now);
  void confirm_request(RobotTime now);
  void update_suspicion(RobotTime now);
  [[nodiscard]] bool should_fail_over(RobotTime now, std::size_t index) const;
  [[nodiscard]] bool should_return(RobotTime now, std::size_t index) const;
  // The interface for a robot whose active one has spent its budget.
  [[nodiscard]] std::optional<std::size_t> find_replacement() const;
  void select_interface(RobotTime now, std::size_t index, bool has_failed);
  void defer_owner_change(RobotTime now);

  void send_diagnostic_probes(RobotTime now);
  void send_periodic_probe(RobotTime now, std::size_t index);
  void send_probe(RobotTime now, std::size_t index, const Endpoint& brain);

  // The last time at which a request through that interface can prevent fallback.
  [[nodiscard]] RobotTime get_failover_deadline(std::size_t index) const;
  [[nodiscard]] Duration limit_round_trip(Duration round_trip) const;
  // The silence that the active interface's round trips and loss rate do not explain.
  [[nodiscard]] Duration get_silence_timeout() const;
  // The consecutive requests that the active path has failed although it passes probes.
  [[nodiscard]] int count_failed_requests(RobotTime now) const;
  // It is not the active interface, and has budget left.
  [[nodiscard]] bool is_candidate(std::size_t index) const;
  // Its round trip leaves the time for a chunk.
  [[nodiscard]] bool is_fast_enough(std::size_t index) const;
  [[nodiscard]] InterfaceState get_state(std::size_t index) const;
  [[nodiscard]] std::size_t get_active_index() const { return sender_.get_interface_index(); }
  [[nodiscard]] const PathState& get_path() const { return sender_.get_link().get_path(); }

  const RobotOptions& options_;
  MessageSender& sender_;
  GrantManager& leases_;
  RobotCounters& counters_;
  const ChunkSession& chunks_;
  const LedgerRouter& router_;
  std::vector<Interface> interfaces_;  // Empty for fewer than two.
  Random random_{0};
  RobotTime deadline_ = RobotTime::max();
  RobotTime selection_time_ = RobotTime::min();
  RobotTime request_time_ = RobotTime::min();           // Of the newest request.
  RobotTime confirmation_deadline_ = RobotTime::max();  // For any reply after that request.
  Epoch epoch_;                                         // To which the two times below apply.
  // Since when a reply has been overdue, and since when that or a failed request has been so.
  std::optional<RobotTime> silence_time_;
  std::optional<RobotTime> suspicion_time_;
  RobotTime next_round_time_;  // Of the diagnostic probes, during a suspicion.
  bool is_first_round_ = false;
  std::size_t seed_index_ = 0;
};

}  // namespace fleetbrain
