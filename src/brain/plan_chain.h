#pragma once

#include <optional>

#include "brain/input_summary.h"
#include "brain/request_context.h"
#include "fleetbrain/policy.h"
#include "motion/motion_plan.h"
#include "support/common/prefetch.h"

namespace fleetbrain {

struct ChunkStamp {
  PlanSequence parent_sequence;
  Duration start_delay{};
  Duration trimmed_time{};  // The trajectory's offset at the start.
  Duration expiry_delay{};
  bool is_hold = false;
  std::string error;             // Why the robot will refuse the chunk; empty for a valid one.
  InputSummary input_summary{};  // Valid if the request is_recorded, unless is_hold.
};

// Why a robot would refuse `chunk` after `committed_motion`; empty if it is valid.
std::string find_chunk_error(std::span<const JointSpecification> joints,
                             const Trajectory& committed_motion, Trajectory chunk);

struct SentChunk {
  RequestContext request;
  Trajectory trajectory;
  ChunkStamp stamp;
  bool starts_at_rest = false;
  BrainTime next_resend_time;
};

// A brain's copy of one robot's plan, with the chunks that are still on their way. A computation
// calls adopt_plan, fill_input and stamp_chunk in turn, and the next adopt_plan supersedes it.
class PlanChain {
 public:
  using Joints = std::span<const JointSpecification>;

  // Continues the chunks in flight if they descend from the request's plan, and then updates the
  // request's coverage. Otherwise swaps in `committed_motion`. Returns false if the
  // request has omitted its motion, and refers to a chunk that this brain does not have.
  bool adopt_plan(Joints joints, RequestContext& request, MotionPlan& committed_motion);
  // Whether the plan that adopt_plan would take has no motion.
  [[nodiscard]] bool is_at_rest(Joints joints, const RequestContext& request,
                                const MotionPlan& committed_motion) const;
  // Sets input.delay to `splice_delay`, and fills in the motion before and after it. For a
  // superseded request it changes nothing else.
  void fill_input(Joints joints, const RequestContext& request, Duration splice_delay,
                  PolicyInput& input);
  // For a replay: the step at which the next fill_input samples the plan.
  void set_step(Duration step) { step_ = step; }
  // In place of fill_input and the policy: the chunk that holds the plan's final position.
  void plan_hold(const RequestContext& request, Trajectory& chunk);
  // Chooses the start of a chunk that is sent at `now`, and appends the chunk to the plan. Returns
  // std::nullopt if the robot could not use it.
  std::optional<ChunkStamp> stamp_chunk(BrainTime now, Joints joints, const RequestContext& request,
                                        const Trajectory& chunk);
  // The newest chunk, if it answers `sequence` or a later one and can still start. Otherwise
  // nullptr.
  [[nodiscard]] const SentChunk* find_sent_chunk(BrainTime now, PlanSequence sequence) const;
  // Returns whether that chunk can be resent in time. If the robot's `probe_time` is after its
  // start, it gets a new start and no parent, so that it runs only where it agrees with the robot's
  // motion.
  bool restamp_chunk(BrainTime now, Joints joints, RobotTime probe_time);
  // Of the chunk that the computation after adopt_plan continues.
  [[nodiscard]] PlanSequence get_parent_sequence() const { return links_.back().sequence; }
  // Of the newest chunk that stamp_chunk has returned, valid or not.
  [[nodiscard]] PlanSequence get_sent_sequence() const { return sent_sequence_; }
  // Replaces the request of the newest chunk, if that answers it.
  void update_sent_request(const RequestContext& request) {
    if (sent_.request.sequence == request.sequence) {
      sent_.request = request;
    }
  }
  void prefetch_links() const { prefetch_elements(links_); }
  void prefetch_buffers() const {
    prefetch_links();
    prefetch_elements(plan_.get_times());
    prefetch_elements(plan_.get_knots().positions);
    prefetch_elements(plan_.get_knots().velocities);
    prefetch_elements(sent_.trajectory.positions);
    prefetch_elements(sent_.trajectory.velocities);
  }

 private:
  struct Link {
    PlanSequence sequence;
    RobotTime start_time;
  };

  // The link of the request's plan_sequence, or links_.end().
  [[nodiscard]] std::vector<Link>::const_iterator find_running_link(
      const RequestContext& request) const;
  [[nodiscard]] bool continues_own_plan(const RequestContext& request,
                                        const MotionPlan& committed_motion) const;

  MotionPlan plan_;
  std::vector<Link> links_;  // The chunks in plan_. Each is the parent of the next.
  RobotTime expiry_time_;    // Of the last link.
  Duration step_ = 50ms;     // The policy's own, once it has made a chunk.
  // Of the newest computation.
  PlanSequence sequence_;
  Epoch epoch_;
  std::uint64_t scene_version_ = 0;
  RobotTime splice_time_;
  std::uint32_t motion_lag_us_ = 0;
  bool is_hold_ = false;
  InputSummary input_summary_;
  SentChunk sent_;
  PlanSequence sent_sequence_;
};

}  // namespace fleetbrain
