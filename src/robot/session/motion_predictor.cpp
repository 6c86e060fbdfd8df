#include "robot/session/motion_predictor.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <optional>

#include "motion/interpolation.h"

namespace fleetbrain {
namespace {

// Bounds the size of a request. A chunk with denser waypoints is sampled at some of them.
constexpr std::int64_t kMaxSegmentCount = 16;
constexpr Duration kMinBrakingStep = 30ms;
constexpr int kMaxExtraKnotCount = 4;
// The error of a segment that needs an extra knot, as a time at the joint's max_velocity.
constexpr double kMaxSegmentErrorSeconds = 1e-4;

void copy_knot(const MotionPlan& source, std::size_t index, MotionPlan& target) {
  const Trajectory& knots = source.get_knots();
  const std::size_t count = knots.joint_count;
  target.append_knot(source.get_times()[index],
                     std::span(knots.positions).subspan(index * count, count),
                     std::span(knots.velocities).subspan(index * count, count));
}

// Returns the knot of `ticks` that is furthest from the cubic between `first` and `last`, unless
// that cubic reproduces all of them.
std::optional<std::size_t> find_missed_tick(std::span<const JointSpecification> joints,
                                            const MotionPlan& ticks, std::size_t first,
                                            std::size_t last) {
  thread_local MotionPlan segment;
  thread_local JointSample sample(0);
  sample.positions.resize(joints.size());
  sample.velocities.resize(joints.size());
  segment.clear_knots(joints.size());
  copy_knot(ticks, first, segment);
  copy_knot(ticks, last, segment);
  std::optional<std::size_t> missed_index;
  double max_error = kMaxSegmentErrorSeconds;
  for (std::size_t index = first + 1; index < last; ++index) {
    segment.sample_state(ticks.get_times()[index], sample.get_target());
    for (std::size_t joint = 0; joint < joints.size(); ++joint) {
      const double position = ticks.get_knots().positions[index * joints.size() + joint];
      const double error =
          std::abs(sample.positions[joint] - position) / joints[joint].max_velocity;
      if (error > max_error) {
        max_error = error;
        missed_index = index;
      }
    }
  }
  return missed_index;
}

// One cubic would stretch a brief correction, or the end of a gripper's wait, over its segment. The
// next chunk would start off the arm's path and repeat the cause, so the arm could stall for good.
void append_extra_knots(std::span<const JointSpecification> joints, const MotionPlan& ticks,
                        int& remaining_count, MotionPlan& plan) {
  for (std::size_t first = 0; remaining_count > 0 && !ticks.get_times().empty();) {
    const std::size_t segment_end = ticks.get_times().size() - 1;
    std::size_t last = segment_end;
    while (const std::optional<std::size_t> index = find_missed_tick(joints, ticks, first, last)) {
      last = *index;
    }
    if (last == segment_end) {
      return;
    }
    copy_knot(ticks, last, plan);
    first = last;
    --remaining_count;
  }
}

}  // namespace

const MotionPlan& MotionPredictor::predict_motion(const MotionSnapshot& snapshot,
                                                  const ChunkHeader& request,
                                                  const ChunkHeader& newest, Duration step) {
  slots_ = chunks_.get_published_slots();
  time_ = *snapshot.time;
  is_following_chunk_ = snapshot.is_following_chunk;
  may_close_gripper_ = snapshot.may_close_gripper;
  is_permit_spent_ = snapshot.pick_state == PickState::kPermitSpent;
  is_holding_item_ = snapshot.is_holding_item;
  selector_ = snapshot.selector;
  for (std::size_t joint = 0; joint < options_.joints.size(); ++joint) {
    limiter_.reset_joint(joint, snapshot.get_block(MotionSnapshot::kPositions)[joint],
                         snapshot.get_block(MotionSnapshot::kVelocities)[joint],
                         snapshot.get_block(MotionSnapshot::kAccelerations)[joint]);
  }

  thread_local MotionPlan plan;
  plan.clear_knots(options_.joints.size());
  thread_local MotionPlan ticks;
  int extra_knot_count = 0;
  const auto append_knot = [&](RobotTime time) {
    if (plan.get_times().empty() || time > plan.get_times().back()) {
      ticks.clear_knots(options_.joints.size());
      advance_time(request, std::max(time, time_), extra_knot_count > 0 ? &ticks : nullptr);
      append_extra_knots(options_.joints, ticks, extra_knot_count, plan);
      plan.append_knot(time_, limiter_.get_command().positions, limiter_.get_command().velocities);
    }
  };
  append_knot(request.observation_time);
  if (time_ < newest.expiry_time) {
    extra_knot_count = snapshot.is_following_chunk ? 0 : kMaxExtraKnotCount;
    // Knots at the chunk's own waypoints reproduce it exactly.
    const Duration stride = step * ((newest.expiry_time - time_) / step / kMaxSegmentCount + 1);
    const Duration phase = get_chunk_offset(newest, {time_, request.motion_lag}) % stride;
    for (RobotTime time = time_ - phase; time < newest.expiry_time; time += stride) {
      append_knot(std::min(time, newest.start_time));
      append_knot(time);
    }
    append_knot(newest.start_time);
    append_knot(newest.expiry_time - 1ns);
  }
  const auto is_moving = [](double velocity) { return velocity != 0; };
  // Without a chunk, the next one starts during the braking, which one cubic does not reproduce.
  const bool is_braking = plan.get_times().size() == 1;
  while (time_ < request.expiry_time &&
         std::ranges::any_of(limiter_.get_command().velocities, is_moving)) {
    advance_time(request, time_ + options_.tick_period);
    if (const std::vector<RobotTime>& times = plan.get_times();
        is_braking &&
        time_ - times.back() >= std::max(kMinBrakingStep, times.back() - times.front())) {
      append_knot(time_);
    }
  }
  append_knot(time_);
  // A constant position needs one knot. find_rest_time would also accept a slow approach.
  if (const std::span positions = plan.get_knots().positions;
      std::ranges::equal(positions.subspan(options_.joints.size()),
                         positions.first(positions.size() - options_.joints.size()))) {
    plan.clear_knots(options_.joints.size());
    plan.append_knot(request.observation_time, limiter_.get_command().positions,
                     limiter_.get_command().velocities);
  }
  return plan;
}

const Chunk* MotionPredictor::sample_chunk(const ChunkHeader& request, RobotTime time) {
  const TickInstant instant{time, request.motion_lag};
  const Chunk* chunk =
      selector_.select_chunk(chunks_, slots_, request.scene_version, instant).chunk;
  if (chunk != nullptr) {
    sample_chunk_target(*chunk, instant, limiter_.get_target());
    for (std::size_t joint = 0; is_holding_item_ && joint < options_.joints.size(); ++joint) {
      if (options_.joints[joint].type == JointType::kGripper) {
        limiter_.ignore_unplanned_opening(joint, *chunk, get_chunk_offset(chunk->header, instant));
      }
    }
  }
  return chunk;
}

// While the limiter passes the chunks through unchanged, their samples are the prediction.
// Otherwise, and always under a jerk limit, the limiter is simulated tick by tick.
void MotionPredictor::advance_time(const ChunkHeader& request, RobotTime end_time,
                                   MotionPlan* ticks) {
  const auto record_tick = [&] {
    if (ticks != nullptr) {
      ticks->append_knot(time_, limiter_.get_command().positions,
                         limiter_.get_command().velocities);
    }
  };
  record_tick();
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
    const bool has_permit = chunk != nullptr && !is_permit_spent_ &&
                            request.permitted_attempt != AttemptNumber{} &&
                            chunk->header.permitted_attempt == request.permitted_attempt;
    constexpr double kUnboundedWidth = std::numeric_limits<double>::infinity();
    for (std::size_t joint = 0; joint < options_.joints.size(); ++joint) {
      limiter_.set_closing_limit(
          joint, has_permit || may_close_gripper_ ? -kUnboundedWidth : kUnboundedWidth);
    }
    is_following_chunk_ = limiter_.advance_command(step) && chunk != nullptr;
    record_tick();
  }
}

}  // namespace fleetbrain
