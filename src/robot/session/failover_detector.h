#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>

#include "fleetbrain/time.h"
#include "proto/robot_control.pb.h"

namespace fleetbrain {

// Decides when to probe, when to move to the standby, and when to ask the ledger for other brains.
// Silence counts against a brain only while another brain answers; otherwise the link is down.
class FailoverDetector {
 public:
  enum class Decision : std::uint8_t {
    kStay,
    kOwnerReplied,  // The owner is reachable again after an overdue request.
    kMove,
    kFailOver,
  };
  using Handover = proto::RequestSchedule::Handover;

  FailoverDetector(Duration nominal_period, Duration horizon)
      : nominal_period_(nominal_period), horizon_(horizon) {}

  // Forgets all evidence about the previous owner or standby.
  void reset_owner() { owner_ = {}; }
  void reset_standby();
  // A robot in fallback has no time to spare for a failing owner.
  void set_fallback(bool is_in_fallback) { is_in_fallback_ = is_in_fallback; }

  void handle_overdue_request(RobotTime now, RobotTime send_time);
  // The owner has answered its newest answered request. `has_failed` means that it could not serve
  // it, for a reason that another brain may not have.
  void handle_reply(bool has_failed, float load);
  // The owner or the ledger wants the robot to move.
  void request_handover(RobotTime now, Handover handover);

  // The owner's newest RequestSchedule.trial_count. It outlives the owner, to reach the next one.
  void set_trial_count(std::uint32_t trial_count) { trial_count_ = trial_count; }
  [[nodiscard]] std::uint32_t get_trial_count() const { return trial_count_; }

  // RobotTime::max() while there is no reason to probe.
  [[nodiscard]] RobotTime get_next_round_time() const;
  // Returns the number of the new round, in which each probe carries get_offered_load().
  std::uint32_t start_round(RobotTime now);
  [[nodiscard]] bool should_probe_owner() const { return owner_.is_suspected; }
  // Owner and standby are silent: only a third brain can tell whether the link works.
  [[nodiscard]] bool needs_reference_probe() const;
  // They have been silent for longer than a short stall of the link explains.
  [[nodiscard]] bool needs_all_reference_probes() const;
  // Set if the standby should reserve room for this robot.
  [[nodiscard]] std::optional<float> get_offered_load() const;

  // Call it for each reply of the owner or the standby, before its handler.
  void record_probe_delay(RobotTime now, std::uint32_t round);
  // Probes are answered too late to be of use. More of them would only lengthen the link's queue.
  [[nodiscard]] bool is_link_congested(RobotTime now) const { return now < congestion_end_time_; }

  Decision handle_owner_reply(RobotTime now, std::uint32_t round, const proto::ProbeReply& reply);
  Decision handle_standby_reply(std::uint32_t round, const proto::ProbeReply& reply);
  // A brain other than the owner has answered, so the link works.
  void handle_other_reply();

  // The brain has answered none of several rounds.
  [[nodiscard]] bool is_owner_silent() const;
  [[nodiscard]] bool is_standby_silent() const;
  [[nodiscard]] bool is_owner_unusable() const;
  [[nodiscard]] bool is_standby_unusable() const;

 private:
  struct OwnerState {
    bool is_suspected = false;
    RobotTime suspicion_time;
    RobotTime reachable_time;  // When the newest probe that the owner answered was sent.
    // The overdue request was sent after that, so no link gap before that probe explains it.
    bool was_reachable = false;
    std::uint32_t first_round = 0;  // Of the current suspicion.
    // Rounds of the suspicion during which another brain answered, and the newest of them.
    int reference_reply_count = 0;
    std::uint32_t reference_round = 0;
    int failed_request_count = 0;  // Consecutive.
    int refusal_count = 0;         // Those of them that were answered.
    Handover handover = proto::RequestSchedule::HANDOVER_NONE;
    std::uint32_t handover_round = 0;
    bool is_move_due = false;  // If there is room. Valid until the owner's next answer.
    float load = 0;
  };
  struct StandbyState {
    std::uint32_t replied_round = 0;
    int streak_length = 0;  // Answered rounds in the current suspicion, with at most short gaps.
    int unanswered_round_count = 0;
    int missed_probe_count = 0;  // Rounds since its last answer in which another brain answered.
    bool can_serve = true;
  };

  [[nodiscard]] bool is_probing() const {
    return owner_.is_suspected || owner_.handover != proto::RequestSchedule::HANDOVER_NONE;
  }
  [[nodiscard]] bool has_failed_repeatedly() const;
  [[nodiscard]] Duration get_round_interval() const;

  Duration nominal_period_;
  Duration horizon_;
  std::uint32_t round_ = 0;
  RobotTime round_time_;
  std::array<RobotTime, 16> round_times_{};  // Of the newest rounds, by round modulo the size.
  std::uint32_t newest_replied_round_ = 0;
  Duration congested_interval_{};
  RobotTime congestion_end_time_ = RobotTime::min();
  std::uint32_t trial_count_ = 0;
  bool is_long_wait_ = false;
  bool is_in_fallback_ = false;
  RobotTime next_round_time_;
  RobotTime next_offer_time_;
  OwnerState owner_;
  StandbyState standby_;
};

}  // namespace fleetbrain
