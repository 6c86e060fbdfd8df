#pragma once

#include <deque>

#include "sim/conventional/model_context.h"
#include "sim/history/tick_recorder.h"

namespace fleetbrain::sim::conventional {

// Requests chunks at a random phase, and runs the first timely reply to each request whatever its
// epoch. Like fleetbrain's robot, it drops a chunk that is late, expired or of an earlier scene.
class UnfencedRobot {
 public:
  UnfencedRobot(ModelContext& context, std::uint32_t robot, const RobotLocation& location);

  void power_on();
  void power_off();
  void run_tick();
  void handle_lease(const Lease& lease);
  void handle_reply(const Request& reply);

  [[nodiscard]] const Lease& get_lease() const { return lease_; }

 private:
  enum class State : std::uint8_t { kOff, kAcquiring, kResyncing, kRunning };

  struct Plan {
    std::uint64_t sequence = 0;
    Duration observation_time{};
    std::uint64_t chunk_epoch = 0;  // 0 until a timely chunk has arrived.
  };

  void run_period();
  void request_chunk();
  void schedule_scene_change();

  ModelContext& context_;
  std::uint32_t robot_;
  RobotLocation location_;
  Random random_;
  TickRecorder tick_recorder_;
  State state_ = State::kOff;
  Lease lease_;
  Duration contact_time_{};
  std::uint64_t sequence_ = 0;
  std::uint64_t scene_version_ = 0;
  std::deque<Plan> plans_;  // Unexpired and of the current scene, from the running one on.
};

}  // namespace fleetbrain::sim::conventional
