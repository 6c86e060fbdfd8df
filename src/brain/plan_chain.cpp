#include "brain/plan_chain.h"

#include <utility>

#include "motion/chunk_validation.h"
#include "motion/interpolation.h"
#include "protocol/conversion.h"

namespace fleetbrain {
namespace {

// A chunk that has overrun its splice time by more starts only where it agrees with the plan.
constexpr Duration kMaxTrimmedTime = 50ms;
constexpr Duration kMaxCommittedStep = 50ms;

bool has_valid_shape(const Trajectory& chunk, std::size_t joint_count) {
  return chunk.joint_count == joint_count && chunk.step > 0ns && chunk.step <= kMaxWaypointStep &&
         chunk.positions.size() % joint_count == 0 &&
         chunk.positions.size() <= kMaxWaypointCount * joint_count &&
         (chunk.velocities.empty() || chunk.velocities.size() == chunk.positions.size());
}

Result<> fit_chunk(PlanChain::Joints joints, const JointState& start, Trajectory& chunk) {
  return has_valid_shape(chunk, joints.size())
             ? fit_trajectory(joints, start, {}, chunk)
             : Error{"chunk refused: its joint_count, step or waypoint count is invalid"};
}

std::int64_t count_segments(Duration duration, Duration step) {
  return std::clamp<std::int64_t>((duration + step / 2) / step, 1, kMaxWaypointCount - 1);
}

}  // namespace

std::string find_chunk_error(std::span<const JointSpecification> joints,
                             const Trajectory& committed_motion, Trajectory chunk) {
  JointSample start(joints.size());
  std::ranges::copy(std::span(committed_motion.positions).last(joints.size()),
                    start.positions.begin());
  const Result<> result = fit_chunk(joints, start.get_state(), chunk);
  return result ? "" : result.error().message;
}

// A sequence between two links is of a chunk that was in flight when the chain restarted. The robot
// runs it only because it agrees with the plan, so it does not restart the chain again.
std::vector<PlanChain::Link>::const_iterator PlanChain::find_running_link(
    const RequestContext& request) const {
  const auto next = std::ranges::upper_bound(links_, request.plan_sequence, {}, &Link::sequence);
  return next == links_.begin() ? links_.end() : next - 1;
}

bool PlanChain::continues_own_plan(const RequestContext& request,
                                   const MotionPlan& committed_motion) const {
  const auto link = find_running_link(request);
  if (link == links_.end() || epoch_ != request.epoch || scene_version_ != request.scene_version) {
    return false;
  }
  // A chunk that had not arrived by its start time will never run.
  return link + 1 == links_.end()
             ? committed_motion.get_times().empty() && link->sequence == request.plan_sequence
             : request.dropped_sequence < link[1].sequence &&
                   std::all_of(link + 1, links_.end(), [&](const Link& later_link) {
                     return later_link.start_time > request.observation_time;
                   });
}

bool PlanChain::is_at_rest(Joints joints, const RequestContext& request,
                           const MotionPlan& committed_motion) const {
  const MotionPlan& plan = continues_own_plan(request, committed_motion) ? plan_ : committed_motion;
  return !plan.get_times().empty() && plan.find_rest_time(joints) <= request.observation_time;
}

bool PlanChain::adopt_plan(Joints joints, RequestContext& request, MotionPlan& committed_motion) {
  if (continues_own_plan(request, committed_motion)) {
    links_.erase(links_.begin(), find_running_link(request));
    if (request.motion_lag_us != motion_lag_us_) {
      plan_.shift_times(1us * static_cast<std::int32_t>(request.motion_lag_us - motion_lag_us_));
      plan_.splice_braking(joints, expiry_time_);
    }
    request.coverage = expiry_time_ - request.observation_time;
  } else if (!committed_motion.get_times().empty()) {
    links_.assign(1, {request.plan_sequence, request.observation_time});
    std::swap(plan_, committed_motion);
    expiry_time_ = request.observation_time + request.coverage;
  } else {
    return false;
  }
  sequence_ = request.sequence;
  epoch_ = request.epoch;
  motion_lag_us_ = request.motion_lag_us;
  scene_version_ = request.scene_version;
  return true;
}

void PlanChain::fill_input(Joints joints, const RequestContext& request, Duration splice_delay,
                           PolicyInput& input) {
  const RobotTime splice_time = request.observation_time + splice_delay;
  if (request.sequence == sequence_) {
    plan_.erase_before(request.observation_time);
    splice_time_ = splice_time;
    is_hold_ = false;
  }
  input.delay = splice_delay;
  const std::int64_t segment_count =
      count_segments(splice_delay, std::min(step_, kMaxCommittedStep));
  plan_.sample_trajectory(joints, request.observation_time, splice_delay / segment_count,
                          segment_count + 1, input.committed_motion);
  const Duration remaining_time = expiry_time_ - splice_time;
  plan_.sample_trajectory(
      joints, splice_time, step_,
      remaining_time > 0ns ? std::min<std::int64_t>(remaining_time / step_ + 1, kMaxWaypointCount)
                           : 0,
      input.previous_plan);
  if (request.is_recorded && request.sequence == sequence_) {
    input_summary_ = summarize_input(input);
  }
}

void PlanChain::plan_hold(const RequestContext& request, Trajectory& chunk) {
  splice_time_ = request.observation_time + request.min_delay;
  is_hold_ = true;
  plan_.erase_before(request.observation_time);
  plan_.sample_trajectory({}, plan_.get_times().back(), step_, 1, chunk);
  std::ranges::fill(chunk.velocities, 0);
}

std::optional<ChunkStamp> PlanChain::stamp_chunk(BrainTime now, Joints joints,
                                                 const RequestContext& request,
                                                 const Trajectory& chunk) {
  if (request.sequence != sequence_ || now > request.get_deadline()) {
    return std::nullopt;
  }
  const RobotTime observation_time = request.observation_time;
  ChunkStamp stamp{
      links_.back().sequence, request.choose_delay(now, now), {}, request.horizon, is_hold_};
  stamp.input_summary = input_summary_;
  Trajectory& fitted = sent_.trajectory;
  sent_.request.sequence = {};
  thread_local JointSample state(0);
  fitted = chunk;
  state.positions.resize(joints.size());
  state.velocities.resize(joints.size());
  plan_.sample_state(splice_time_, state.get_target());
  if (const Result<> result = fit_chunk(joints, state.get_state(), fitted); !result) {
    sent_sequence_ = request.sequence;
    stamp.error = result.error().message;
    return stamp;  // The robot refuses the chunk, and reports why.
  }
  estimate_missing_velocities(fitted);

  // A chunk that starts at rest fits any time at rest. Any other is trimmed after an overrun.
  const RobotTime rest_time = plan_.find_rest_time(joints);
  const RobotTime start_time =
      std::max(observation_time + stamp.start_delay, std::min(rest_time, splice_time_));
  const RobotTime origin = rest_time <= splice_time_ ? start_time : splice_time_;
  if (start_time - origin > kMaxTrimmedTime &&
      !plan_.is_continued_by(joints, fitted, origin, start_time)) {
    return std::nullopt;
  }
  expiry_time_ = std::max(start_time, origin + std::min(observation_time + request.horizon - origin,
                                                        get_valid_duration(fitted)));
  plan_.splice_chunk(fitted, origin, start_time);
  plan_.splice_braking(joints, expiry_time_);
  links_.push_back({request.sequence, start_time});
  step_ = fitted.step;
  stamp.start_delay = start_time - observation_time;
  stamp.trimmed_time = start_time - origin;
  stamp.expiry_delay = expiry_time_ - observation_time;
  sent_sequence_ = request.sequence;
  sent_.request = request;
  sent_.stamp = stamp;
  sent_.next_resend_time = now;
  sent_.starts_at_rest = rest_time <= splice_time_;
  return stamp;
}

// After its coverage a moving arm brakes, which a later part of the chunk does not continue.
const SentChunk* PlanChain::find_sent_chunk(BrainTime now, PlanSequence sequence) const {
  const RequestContext& request = sent_.request;
  const bool is_usable =
      sequence != PlanSequence{} && sequence <= request.sequence && now <= request.get_deadline() &&
      (sent_.starts_at_rest || now <= std::max(request.get_coverage_deadline(),
                                               request.origin_time + sent_.stamp.start_delay));
  return is_usable ? &sent_ : nullptr;
}

bool PlanChain::restamp_chunk(BrainTime now, Joints joints, RobotTime probe_time) {
  // Probes that were sent before the previous copy could arrive say nothing about it.
  if (now < sent_.next_resend_time) {
    return false;
  }
  sent_.next_resend_time = now + sent_.request.min_margin;
  ChunkStamp& stamp = sent_.stamp;
  if (probe_time <= sent_.request.observation_time + stamp.start_delay) {
    const bool is_timely = sent_.next_resend_time <= sent_.request.origin_time + stamp.start_delay;
    sent_.next_resend_time = is_timely ? sent_.next_resend_time : now;
    return is_timely;
  }
  const Duration delay = std::max(stamp.start_delay, sent_.request.choose_delay(now, now));
  if (links_.back().sequence == sent_.request.sequence) {
    links_.back().start_time = sent_.request.observation_time + delay;
  }
  const Duration shift = delay - std::exchange(stamp.start_delay, delay);
  if (sent_.starts_at_rest) {
    plan_.shift_times(shift);
    expiry_time_ =
        std::min(expiry_time_ + shift, sent_.request.observation_time + sent_.request.horizon);
    plan_.splice_braking(joints, expiry_time_);
  } else {
    stamp.trimmed_time += shift;
  }
  stamp.parent_sequence = sent_.request.sequence;
  return true;
}

}  // namespace fleetbrain
