#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "fleetbrain/identifiers.h"
#include "fleetbrain/motion.h"
#include "fleetbrain/network_interface.h"
#include "fleetbrain/outcome_details.h"
#include "fleetbrain/pick_state.h"
#include "fleetbrain/policy_outputs.h"
#include "fleetbrain/recording.h"
#include "fleetbrain/result.h"
#include "fleetbrain/time.h"

namespace fleetbrain {

struct RobotOptions {
  // Names, order, types and limits must equal those of the policy, or no chunk is served.
  std::vector<JointSpecification> joints;
  Duration tick_period = 5ms;
  // The request rate until a brain announces its own.
  double rate_hz = 10;
  // A chunk expires this long after its oldest sensor data, whatever a brain sends. It must exceed
  // the period of rate_hz.
  Duration horizon = 800ms;
  // A label for operators, at most 64 bytes.
  std::string access_point;
  // Before the permit, a gripper may narrow to this fraction of its range, if its grip_sensor is a
  // width or a holding signal.
  double min_approach_opening = 0.5;
  // Marks a simulated arm, whose boot the ledger refuses if a real robot has had its number.
  bool is_simulated = false;
  // The nominal size of an observation's tensor data, which no byte budget exceeds; 0 if unknown.
  std::size_t observation_bytes = 0;
  // The lowest byte budget. If absent, the budget is always observation_bytes.
  std::optional<std::size_t> min_observation_bytes;
  // Such as "zone=cold". The robot gets a task only if it has all of the task's labels. At most 16,
  // with 256 bytes in total, and without spaces, commas and semicolons.
  std::vector<std::string> labels{};
  // States that all grippers that close under one permit take the same item, as in a handover.
  // No sensor shows that, so by default a permit lets only one gripper hold an item.
  bool grippers_share_item = false;
  // In order of preference, at most kMaxInterfaceCount. If empty, the routing table decides.
  std::vector<NetworkInterface> interfaces{};
};

Result<> validate_robot_options(const RobotOptions& options);

// Allows the runtime to compress images. It sends them raw if the observation fits its byte budget,
// and otherwise at the highest quality that fits; without a budget, at max_quality.
struct JpegOptions {
  // Tensors of kUint8 with a shape that ElementType::kJpeg allows. No other tensor is changed.
  std::vector<std::string> tensor_names;
  // From 1 to 100. An observation exceeds its budget rather than fall below min_quality.
  int min_quality = 50;
  int max_quality = 90;
};

// The same for video, which reaches the error of that JPEG quality with fewer bytes. A frame falls
// below min_quality rather than exceed its budget. A brain without video gets JPEG.
using VideoOptions = JpegOptions;

// How a request carries the images that the options above name.
enum class ImageEncoding : std::uint8_t { kRaw, kJpeg, kKeyFrame, kInterFrame };

// One value per joint, in the order of RobotOptions::joints and in SI units.
struct JointState {
  std::span<const double> positions;
  std::span<const double> velocities;
};

// The writable form of JointState.
struct JointTarget {
  std::span<double> positions;
  std::span<double> velocities;
};

// Replaces the default fallback, which brakes to a hold.
class Fallback {
 public:
  virtual ~Fallback() = default;

  // Called on the tick thread for each tick without a valid chunk, so it must not block. `target`
  // holds the default fallback's values. The result passes through the limiter; values that are
  // not finite, and those of gripper joints, are ignored.
  virtual void compute_target(RobotTime now, const JointState& measured_state,
                              const JointTarget& target) noexcept = 0;
};

// One attempt at a task of the warehouse system.
struct RobotTask {
  std::string id;
  std::uint64_t attempt = 0;
  std::string payload;  // The warehouse system's JSON value.
};

enum class PickOutcome : std::uint8_t {
  kPicked,
  kFailed,   // Nothing was moved.
  kUnknown,  // The item may have moved; an operator decides.
};

// A robot is active while it has a task, or a joint's command exceeds 1% of its max_velocity.
enum class Activity : std::uint8_t { kIdle, kActive };

enum class ActivityMode : std::uint8_t { kAutomatic, kForceIdle, kForceActive };

enum class CommandSource : std::uint8_t { kChunk, kFallback };

// Why the runtime itself has stopped the arm. RobotStatus::refusal has the details.
enum class StopCause : std::uint8_t {
  kNone,
  kInvalidMeasurement,  // A measured position or velocity is not finite.
  kFollowingError,      // A joint is further from its command than max_following_error.
  kLoopStall,           // compute_command was not called for 100 ms while the arm moved.
};

// The spans and `task` are valid until the next compute_command.
struct TickOutput {
  // Finite. Empty until the runtime has been given a finite position of every joint.
  JointState command;
  CommandSource source = CommandSource::kFallback;
  // Of the running chunk; 0 for kFallback.
  Epoch epoch;
  PlanSequence sequence;
  BrainId brain_id;
  RobotTime observation_time;

  PickState pick_state = PickState::kIdle;
  const RobotTask* task = nullptr;  // nullptr for kIdle.
  // kInvalidMeasurement lasts while the measurement is invalid. The others last until the next
  // chunk starts, and at most one horizon.
  StopCause stop_cause = StopCause::kNone;
  // The running chunk's positions at this tick, after the permit gate and before the joint limits.
  // Empty for kFallback. Valid for as long as `command`.
  std::span<const double> planned_positions;
  // The running chunk's outputs that have a value at this tick. Empty for kFallback, and if an
  // attempt has begun or ended since the chunk's request.
  std::span<const OutputValue> outputs{};
  // An operator has taken the arm over. A running chunk is then the operator's, and `brain_id` is
  // meaningless.
  bool is_taken_over = false;

  [[nodiscard]] std::optional<double> find_output(std::string_view name) const noexcept {
    for (const OutputValue& output : outputs) {
      if (output.name == name) {
        return output.value;
      }
    }
    return std::nullopt;
  }
};

enum class SessionState : std::uint8_t {
  kBooting,   // Waiting for the ledger to issue a boot count and a grant.
  kStarting,  // Waiting for the first reply from a brain.
  kCloud,     // Holds an unexpired chunk.
  kNoReply,
  kRefused,    // See RobotStatus::refusal.
  kFenced,     // A newer boot of this robot exists. Permanent.
  kTakenOver,  // An operator controls the arm.
};

struct RobotCounters {
  std::uint64_t request_count = 0;
  std::uint64_t accepted_chunk_count = 0;
  std::uint64_t late_chunk_count = 0;
  std::uint64_t fenced_chunk_count = 0;
  // Includes chunks that are far outside the joints' limits: a position beyond the range by a tenth
  // of it (a gripper's: by all of it) plus what max_velocity covers from the chunk's start, or an
  // arm joint's velocity above 10 times max_velocity. The limiter absorbs anything less.
  std::uint64_t invalid_chunk_count = 0;
  std::uint64_t go_local_count = 0;
  std::uint64_t owner_change_count = 0;
  std::uint64_t rejected_packet_count = 0;
  std::uint64_t saved_outcome_count = 0;
  std::uint64_t invalid_measurement_count = 0;  // Ticks.
  std::uint64_t following_error_count = 0;
  std::uint64_t loop_stall_count = 0;
  // They did not continue the plan, or were for an old scene.
  std::uint64_t dropped_chunk_count = 0;
  std::uint64_t interface_change_count = 0;
};

struct RobotStatus {
  SessionState state = SessionState::kBooting;
  // Why the runtime has stopped the arm, why the newest request produced no chunk, why the journal
  // has failed, or which rule refuses a gripper's closing. Empty once that cause has ended.
  std::string refusal;
  BootCount boot_count;
  Epoch epoch;  // Of the grant that requests are sent under.
  BrainId owner_id;
  Epoch standby_epoch;
  BrainId standby_id;
  Duration delay{};  // From an observation to the start of its chunk.
  Duration period{};
  Activity activity = Activity::kIdle;
  std::size_t observation_budget_bytes = 0;  // For the next request; 0 for no budget.
  // Of the newest request: its tensor data, and its JPEG quality or 0 if nothing was compressed.
  std::size_t observation_bytes = 0;
  int jpeg_quality = 0;  // For video, the JPEG quality that has about the same error.
  ImageEncoding image_encoding = ImageEncoding::kRaw;
  std::uint64_t tick_count = 0;
  std::uint64_t fallback_tick_count = 0;
  std::size_t unsaved_outcome_count = 0;
  // A write has failed, or has been blocked for 1 s. The robot accepts no task until one succeeds.
  bool has_journal_failed = false;
  RobotCounters counters;
  RecordingStatus recording{};
  std::vector<InterfaceStatus> interfaces{};  // One for each of RobotOptions::interfaces.
};

}  // namespace fleetbrain
