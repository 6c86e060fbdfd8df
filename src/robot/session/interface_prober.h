#pragma once

#include <array>
#include <optional>

#include "robot/session/round_trip_window.h"
#include "support/common/endpoint.h"

namespace fleetbrain {

// The probes of one network interface, and what their replies have shown. A reply counts once, and
// only on the interface of its probe, so a replayed one shows nothing.
class InterfaceProber {
 public:
  // Ids increase from `first_id`.
  explicit InterfaceProber(std::uint64_t first_id) : next_id_(first_id) {}

  // Returns the id of a new probe.
  std::uint64_t add_probe(RobotTime now, bool is_for_owner);
  // A reply is prompt up to `max_round_trip`, and is no sample unless it `measures_link`.
  void record_reply(RobotTime now, std::uint64_t probe_id, Duration max_round_trip,
                    bool measures_link);
  // The interface has failed, so earlier probes say nothing of it.
  void forget_probes();

  [[nodiscard]] RobotTime get_probe_time() const { return get_probe(0).send_time; }
  // The send time of the newest probe that any brain has answered, and the same for the owner.
  [[nodiscard]] RobotTime get_answered_time() const { return answered_time_; }
  [[nodiscard]] RobotTime get_owner_answered_time() const { return owner_answered_time_; }
  // The same for a prompt reply.
  [[nodiscard]] RobotTime get_prompt_time() const { return prompt_time_; }
  // A brain has answered one of the newest few probes.
  [[nodiscard]] bool is_answering() const { return answered_time_ >= get_probe(2).send_time; }
  // At most one of kStableProbeCount probes, up to the newest answered one, lacks a prompt reply.
  [[nodiscard]] bool is_stable() const { return is_stable_ && is_answering(); }
  [[nodiscard]] const RoundTripWindow& get_round_trips() const { return round_trips_; }

 private:
  static constexpr std::size_t kStableProbeCount = 8;
  static constexpr RobotTime kDistantPast{-24h};

  struct Probe {
    RobotTime send_time = kDistantPast;
    bool is_for_owner = false;
    bool is_awaited = false;
    bool is_prompt = false;
  };

  // The newest has the `age` 0.
  [[nodiscard]] const Probe& get_probe(std::uint64_t age) const {
    return probes_[(next_id_ - 1 - age) % probes_.size()];
  }

  std::uint64_t next_id_;
  std::array<Probe, 32> probes_;
  RoundTripWindow round_trips_;
  RobotTime answered_time_ = RobotTime::min();
  RobotTime owner_answered_time_ = RobotTime::min();
  RobotTime prompt_time_ = RobotTime::min();
  bool is_stable_ = false;
};

}  // namespace fleetbrain
