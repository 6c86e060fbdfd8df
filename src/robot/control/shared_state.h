#pragma once

#include <array>
#include <atomic>
#include <optional>
#include <vector>

#include "fleetbrain/robot_types.h"
#include "robot/control/chunk_selector.h"
#include "robot/control/closing_refusal.h"
#include "robot/control/grip_snapshot.h"
#include "robot/control/triple_buffer.h"

namespace fleetbrain {

// The state after one tick.
struct MotionSnapshot {
  enum Block {
    kMeasuredPositions,
    kMeasuredVelocities,
    kPositions,
    kVelocities,
    kAccelerations,  // 0 without a jerk limit.
    kBlockCount,
  };

  [[nodiscard]] std::span<const double> get_block(Block block) const {
    const std::size_t joint_count = values.size() / kBlockCount;
    return {&values[block * joint_count], joint_count};
  }
  [[nodiscard]] JointState get_command() const {
    return {get_block(kPositions), get_block(kVelocities)};
  }

  std::optional<RobotTime> time;  // Absent while no request may start from this state.
  Duration motion_lag{};
  ChunkSelector selector;
  bool is_following_chunk = false;  // The limiter did not alter the running chunk's motion.
  bool may_close_gripper = false;
  bool is_holding_item = false;
  PickState pick_state = PickState::kIdle;
  AttemptNumber attempt;  // Of pick_state.
  std::vector<double> values;
};

// Why the tick half has stopped the arm.
struct alignas(8) StopReport {
  float value = 0;  // The following error, or the stall in seconds.
  std::uint16_t joint_index = 0;
  StopCause cause = StopCause::kNone;
};

// The session's view of the open attempt.
struct AttemptOffer {
  AttemptNumber number;
  std::optional<RobotTime> permit_expiry;
  RobotTask task;
};

// The tick's view of the newest attempt that it has acted on.
struct alignas(8) AttemptProgress {
  enum class Stage : std::uint32_t {
    kNone,
    kPermitRequested,
    kPicked,
    kFailed,
    kPermitUnused,
    kUnknown,
    kAbandoned,  // A restored attempt whose item the robot cannot be holding. It has no outcome.
  };
  AttemptNumber number;
  Stage stage = Stage::kNone;
};

// A copy of the OutcomeDetails of attempt `number`, published before its AttemptProgress.
struct ReportedDetails {
  AttemptNumber number;
  std::size_t reason_size = 0;
  std::size_t result_size = 0;
  std::array<char, kMaxOutcomeReasonBytes> reason{};
  std::array<char, kMaxOutcomeResultBytes> result{};
};

// Everything that the tick half and the session half share. Attempts are exchanged as state, not
// as events, so no queue can overflow: once the session has offered a permit, it offers no other
// attempt until it has read this one's outcome.
struct SharedState {
  SharedState(std::size_t joint_count, std::size_t chunk_slot_count)
      : chunks(chunk_slot_count),
        snapshots({.values = std::vector<double>(MotionSnapshot::kBlockCount * joint_count)}),
        restored_grips{.grippers = std::vector<GripSnapshot::Gripper>(joint_count)},
        grips(restored_grips) {}

  // Call after the store that the session must see.
  void raise_event() noexcept { has_pending_events.store(true, std::memory_order_release); }

  std::atomic<bool> has_pending_events = false;
  std::atomic<bool> is_accepting_tasks = true;
  std::atomic<bool> is_boot_fenced = false;
  std::atomic<bool> is_taken_over = false;  // The fallback only brakes then.
  std::atomic<ActivityMode> activity_mode = ActivityMode::kAutomatic;
  std::atomic<std::uint64_t> scene_version = 0;
  std::atomic<Epoch> adopted_epoch{};
  std::atomic<Epoch> takeover_epoch{};  // The newest. A tick can overlap its release.
  std::atomic<AttemptProgress> attempt_progress{};
  std::atomic<std::uint64_t> tick_count = 0;
  std::atomic<std::uint64_t> fallback_tick_count = 0;
  ChunkPool chunks;
  TripleBuffer<MotionSnapshot> snapshots;  // Tick to session.
  TripleBuffer<AttemptOffer> offers;       // Session to tick.
  GripSnapshot restored_grips;             // From the journal. Constant once the threads run.
  TripleBuffer<GripSnapshot> grips;        // Tick to session.
  // The attempt of the newest GripSnapshot that the journal has synced.
  std::atomic<AttemptNumber> journaled_attempt{};
  std::atomic<ClosingRefusal> closing_refusal{};
  std::atomic<StopReport> stop_report{};
  std::atomic<std::uint64_t> invalid_measurement_count = 0;
  std::atomic<std::uint64_t> following_error_count = 0;
  std::atomic<std::uint64_t> loop_stall_count = 0;
  TripleBuffer<ReportedDetails> outcome_details;  // Tick to session.
};

static_assert(std::atomic<StopReport>::is_always_lock_free);
static_assert(std::atomic<AttemptNumber>::is_always_lock_free);
static_assert(std::atomic<ClosingRefusal>::is_always_lock_free);
static_assert(std::atomic<Epoch>::is_always_lock_free);
static_assert(std::atomic<AttemptProgress>::is_always_lock_free);

}  // namespace fleetbrain
