#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <utility>

#include "fleetbrain/time.h"
#include "proto/robot_control.pb.h"
#include "protocol/recovery_limit.h"
#include "support/common/random.h"

namespace fleetbrain {

// Decides when to probe, when to move to the standby, and when to ask the ledger for other brains.
// Silence counts against a brain only while another brain replies; otherwise the link is down.
//
//   State       Entered when                        Left when
//   kServed     the owner replies
//   kSuspected  a reply is overdue                  the owner replies or has failed
//   kOffering   a move is requested, or the owner   the standby accepts, declines or is silent
//               is slow or keeps failing
//   kLeaving    the owner reports it cannot serve   it serves again, or the standby can serve
class FailoverDetector {
 public:
  enum class State : std::uint8_t { kServed, kSuspected, kOffering, kLeaving };
  enum class Decision : std::uint8_t { kStay, kOwnerReplied, kMove, kFailOver };
  using Handover = proto::RequestSchedule::Handover;

  // The fewest consecutive losses that count as a failure, on a link without loss.
  static constexpr int kMinFailureCount = 3;
  // The first rounds of probes are at most this far apart.
  static constexpr Duration kMaxInitialRoundInterval = 30ms;

  // The session's measurements, from which every timeout is derived.
  struct Timing {
    Duration min_round_trip{};
    Duration round_trip{};          // A high quantile.
    Duration hold_time{};           // The owner's.
    Duration min_round_interval{};  // Set by link control.
    double probe_loss_rate = 0;     // Of a probe or its reply.
    bool has_spare_airtime = false;
    RobotTime failover_deadline;
    RobotTime coverage_end = RobotTime::max();
    // After one more failed request, a failover would be too late to prevent fallback.
    bool is_coverage_critical = true;
    Duration max_hold_time = Duration::max();  // Above it, chunks may not follow each other.
  };

  explicit FailoverDetector(std::uint64_t random_seed) : random_(random_seed) {}

  // Forgets all evidence about the previous owner or standby.
  void reset_owner();
  void reset_standby();
  // The owner has sent a packet that is no whole message: a transfer is in progress.
  void record_transfer_progress(RobotTime now);
  // The owner does not count as failed before `time`: another interface may still reach it.
  void defer_failover(RobotTime time) { deferral_end_time_ = std::max(deferral_end_time_, time); }
  [[nodiscard]] bool is_failover_deferred(RobotTime now) const { return now < deferral_end_time_; }
  void set_min_round_interval(Duration interval) { timing_.min_round_interval = interval; }
  void set_timing(const Timing& timing) { timing_ = timing; }

  // Probes until the owner replies.
  void suspect_owner(RobotTime now);
  // The owner's probe reply has shown that a request will get no chunk.
  void record_lost_request() { service_.has_lost_request = true; }
  // The owner has replied to a request. `has_failed` means that it could not serve it, for a reason
  // that another brain may not have.
  void handle_reply(RobotTime now, bool has_failed, const proto::RequestSchedule& schedule);
  // The owner requests a move.
  void request_handover(RobotTime now, Handover handover);
  // The ledger requests a move. It waits for the owner's next reply if it would cause fallback now.
  void request_move(RobotTime now);

  // The owner's newest RequestSchedule.trial_count. It outlives the owner, to reach the next one.
  [[nodiscard]] std::uint32_t get_trial_count() const { return trial_count_; }
  void set_trial_count(std::uint32_t trial_count) { trial_count_ = trial_count; }
  // The owner's planned one; 0 if unknown.
  [[nodiscard]] Duration get_hold_time() const { return service_.hold_time; }
  [[nodiscard]] State get_state() const { return state_; }
  // The number of consecutive losses that the link's loss rate does not explain.
  [[nodiscard]] int get_failure_threshold() const;

  [[nodiscard]] RobotTime get_next_round_time() const;
  // Returns the number of the new round of probes, each of which carries get_offered_load().
  std::uint32_t start_round(RobotTime now);
  // In the newest round.
  [[nodiscard]] bool should_probe_owner() const;
  // Neither owner nor standby replies: only a third brain can show whether the link works.
  [[nodiscard]] bool needs_reference_probe() const;
  // That third brain does not reply either.
  [[nodiscard]] bool needs_all_reference_probes() const;
  // Set if the standby should reserve capacity for this robot.
  [[nodiscard]] std::optional<float> get_offered_load() const;

  Decision handle_owner_reply(RobotTime now, std::uint32_t round, const proto::ProbeReply& reply);
  Decision handle_standby_reply(RobotTime now, std::uint32_t round, const proto::ProbeReply& reply);
  // A third brain has replied, so the link works.
  void handle_other_reply();

  [[nodiscard]] bool has_owner_timed_out() const { return owner_.timeout_count > 0; }
  [[nodiscard]] bool has_standby_timed_out() const { return standby_.timeout_count > 0; }
  // Several probes of the brain have timed out.
  [[nodiscard]] bool is_owner_silent() const { return is_silent(owner_); }
  [[nodiscard]] bool is_standby_silent() const { return is_silent(standby_); }
  // The ledger should replace the brain.
  [[nodiscard]] bool is_owner_unusable() const;
  [[nodiscard]] bool is_standby_unusable() const;

 private:
  // The evidence against one brain since its newest reply in the current state.
  struct Peer {
    std::optional<RobotTime> first_probe_time;
    int timeout_count = 0;       // Rounds that started a round trip or more after first_probe_time.
    int missed_round_count = 0;  // Rounds during which another brain replied.
    std::uint32_t missed_round = 0;  // The newest of them.
    RobotTime first_missed_time;
    bool can_serve = true;
  };
  // What the owner's replies to requests have shown.
  struct Service {
    std::optional<RobotTime> reply_time;  // Of the newest reply, to a probe too.
    bool has_lost_request = false;
    int refusal_count = 0;  // Consecutive, by the owner's fault, and the gaps between them.
    bool is_move_requested = false;  // Valid until the owner's next reply to a request.
    bool is_move_deferred = false;   // That reply starts the move.
    float load = 0;
    Duration hold_time{};  // The planned one, which a single stall does not raise.
  };

  void enter_state(RobotTime now, State state);
  // False for a round of an earlier state.
  [[nodiscard]] bool is_current_round(std::uint32_t round) const {
    return round >= first_round_ && round <= round_;
  }
  [[nodiscard]] bool is_owner_suspected() const {
    return state_ == State::kSuspected || state_ == State::kLeaving;
  }
  // The number of rounds for each one that probes the owner too.
  [[nodiscard]] std::uint32_t get_standby_round_count() const;
  void record_missed_round(Peer& peer);
  // A brain with `hold_time` is slow enough to cause fallback, and the other is much faster.
  [[nodiscard]] bool is_slower(Duration hold_time, Duration other_hold_time) const;
  [[nodiscard]] static bool is_silent(const Peer& peer);
  [[nodiscard]] bool has_failed(const Peer& peer) const;
  [[nodiscard]] bool is_owner_failing() const;
  // The robot is covered, but not until a new owner's first chunk.
  [[nodiscard]] bool would_move_cause_fallback(RobotTime now) const;
  [[nodiscard]] Duration get_round_interval() const;

  State state_ = State::kServed;
  Timing timing_;
  Peer owner_;
  Peer standby_;
  Service service_;
  std::uint32_t trial_count_ = 0;

  std::uint32_t round_ = 0;
  std::uint32_t first_round_ = 0;  // Of the current or, in kServed, the previous state.
  RobotTime deferral_end_time_ = RobotTime::min();
  RobotTime round_time_;
  RobotTime progress_time_;  // Of the newest change of state, standby or evidence.
  Random random_;
  double interval_factor_ = 1;  // Random, so that the probes of one access point do not coincide.
};

}  // namespace fleetbrain
