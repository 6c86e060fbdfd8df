#include "robot/session/motion_predictor.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "motion/interpolation.h"

namespace fleetbrain {
namespace {

// Cubic interpolation between waypoints this far apart recovers the motion, and keeps a request of
// a 7-joint arm within one packet.
constexpr Duration kPreferredStep = 50ms;
constexpr std::int64_t kMaxSegmentCount = 8;

}  // namespace

void MotionPredictor::predict_motion(const MotionSnapshot& snapshot, const ChunkHeader& request,
                                     proto::Trajectory& output) {
  slots_ = chunks_.get_published_slots();
  time_ = *snapshot.time;
  is_following_chunk_ = snapshot.is_following_chunk;
  may_close_gripper_ = snapshot.may_close_gripper;
  is_holding_item_ = snapshot.is_holding_item;
  selector_ = snapshot.selector;
  for (std::size_t joint = 0; joint < options_.joints.size(); ++joint) {
    limiter_.reset_joint(joint, snapshot.get_block(MotionSnapshot::kPositions)[joint],
                         snapshot.get_block(MotionSnapshot::kVelocities)[joint],
                         snapshot.get_block(MotionSnapshot::kAccelerations)[joint]);
  }

  const Duration delay = request.start_time - request.observation_time;
  const std::int64_t segment_count =
      std::clamp<std::int64_t>((delay + kPreferredStep / 2) / kPreferredStep, 1, kMaxSegmentCount);
  output.Clear();
  output.set_joint_count(static_cast<std::uint32_t>(options_.joints.size()));
  output.set_step_ns((delay / segment_count).count());
  for (std::int64_t index = 0; index <= segment_count; ++index) {
    advance_time(request, request.observation_time + delay * index / segment_count);
    const JointState command = limiter_.get_command();
    for (std::size_t joint = 0; joint < options_.joints.size(); ++joint) {
      output.add_positions(static_cast<float>(command.positions[joint]));
      output.add_velocities(static_cast<float>(command.velocities[joint]));
    }
  }
}

const Chunk* MotionPredictor::sample_chunk(const ChunkHeader& request, RobotTime time) {
  const TickInstant instant{time, request.motion_lag};
  const Chunk* chunk =
      selector_.select_chunk(chunks_, slots_, request.scene_version, instant).chunk;
  if (chunk != nullptr) {
    sample_chunk_target(*chunk, instant, limiter_.get_target());
    for (std::size_t joint = 0; is_holding_item_ && joint < options_.joints.size(); ++joint) {
      if (options_.joints[joint].type == JointType::kGripper) {
        limiter_.ignore_unplanned_opening(joint, *chunk);
      }
    }
  }
  return chunk;
}

// While the limiter passes the chunks through unchanged, their samples are the prediction.
// Otherwise, and always under a jerk limit, the limiter is simulated tick by tick.
void MotionPredictor::advance_time(const ChunkHeader& request, RobotTime end_time) {
  if (is_following_chunk_ && !limiter_.has_jerk_limit() &&
      sample_chunk(request, end_time) != nullptr) {
    const JointTarget target = limiter_.get_target();
    limiter_.reset_command({target.positions, target.velocities});
    time_ = end_time;
  }
  while (time_ < end_time) {
    const Duration step = std::min(options_.tick_period, end_time - time_);
    time_ += step;
    const Chunk* chunk = sample_chunk(request, time_);
    if (chunk == nullptr) {
      limiter_.set_braking_target(step);
    }
    const bool has_permit = chunk != nullptr && request.permitted_attempt != AttemptNumber{} &&
                            chunk->header.permitted_attempt == request.permitted_attempt;
    constexpr double kUnboundedWidth = std::numeric_limits<double>::infinity();
    for (std::size_t joint = 0; joint < options_.joints.size(); ++joint) {
      limiter_.set_closing_limit(
          joint, has_permit || may_close_gripper_ ? -kUnboundedWidth : kUnboundedWidth);
    }
    is_following_chunk_ = limiter_.advance_command(step) && chunk != nullptr;
  }
}

}  // namespace fleetbrain
