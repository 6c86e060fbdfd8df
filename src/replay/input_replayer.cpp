#include "replay/input_replayer.h"

#include "brain/input_summary.h"
#include "brain/scheduler/request_decoder.h"
#include "protocol/conversion.h"
#include "support/common/check.h"

namespace fleetbrain {
namespace {

bool has_valid_chunk_times(const proto::ChunkRequest& request, const proto::Chunk& chunk) {
  const auto is_delay = [&](std::int64_t delay_ns) {
    return delay_ns > 0 && delay_ns <= request.horizon_ns();
  };
  const proto::InputSummary& summary = chunk.input_summary();
  return is_delay(chunk.start_delay_ns()) && chunk.trimmed_ns() >= 0 &&
         chunk.trimmed_ns() < chunk.start_delay_ns() &&
         (!chunk.has_input_summary() ||
          (is_delay(summary.delay_ns()) && summary.plan_step_ns() > 0 &&
           Duration{summary.plan_step_ns()} <= kMaxWaypointStep));
}

}  // namespace

InputReplayer::InputReplayer(SiteId site_id, RobotId robot_id,
                             std::vector<JointSpecification> joints)
    : joints_(std::move(joints)), request_{.input = {.site_id = site_id, .robot_id = robot_id}} {}

Result<InputFidelity> InputReplayer::rebuild_input(proto::ChunkRequest& request,
                                                   const proto::Chunk& chunk) {
  if (!has_valid_times(request) || !has_valid_chunk_times(request, chunk)) {
    return Error{"the times of the request or of its chunk are out of range"};
  }
  Trajectory trajectory;
  RETURN_IF_ERROR(decode_trajectory(chunk.trajectory(), joints_.size(), trajectory));
  RETURN_IF_ERROR(decode_request(request, joints_.size(), request_));
  RequestContext context = decode_context(request);
  PolicyInput& input = request_.input;
  MotionPlan& committed_motion = request_.committed_motion;
  // A window without width makes stamp_chunk choose the recorded start.
  context.min_delay = context.max_delay = Duration{chunk.start_delay_ns()};

  const bool has_plan = plan_.adopt_plan(joints_, context, committed_motion);
  if (!has_plan) {
    // Later requests depend only on the motion from this chunk's start on.
    committed_motion.append_knot(context.observation_time, input.joint_positions,
                                 std::vector<float>(joints_.size()));
    context.min_delay = context.max_delay -= Duration{chunk.trimmed_ns()};
    CHECK(plan_.adopt_plan(joints_, context, committed_motion));
  }
  const proto::InputSummary& summary = chunk.input_summary();
  if (chunk.has_input_summary()) {
    plan_.set_step(Duration{summary.plan_step_ns()});
  }
  plan_.fill_input(joints_, context,
                   Duration{chunk.has_input_summary() ? summary.delay_ns() : request.delay_ns()},
                   input);
  // A chunk that was sent again after its start time names no parent, so the plan's is assumed.
  const bool has_parent = chunk.parent_gap() != 0;
  const PlanSequence parent_sequence = has_parent
                                           ? PlanSequence{chunk.sequence() - chunk.parent_gap()}
                                           : plan_.get_parent_sequence();
  if (chunk.has_policy_state()) {
    model_version_hash_ = chunk.policy_state().model_version_hash();
  } else if (context.state_source == StateSource::kRequest) {
    model_version_hash_ = context.state_version_hash;
  }
  const bool has_state =
      attachments_.resolve_state(context, parent_sequence, model_version_hash_, input) &&
      (!chunk.has_policy_state() || (has_parent && parent_sequence == plan_.get_parent_sequence()));
  attachments_.record_chunk(context, {{}, {}, chunk.policy_state().data()});
  plan_.stamp_chunk(context.origin_time, joints_, context, trajectory);
  if (!has_plan || !chunk.has_input_summary()) {
    return InputFidelity::kNone;
  }
  input.cache.reset();
  if (summary.has_cache_id()) {
    // Each owner has its own ids.
    const std::uint64_t cache_id = summary.cache_id() ^ (chunk.epoch() << 40);
    input.cache = {cache_id, 0, Duration{summary.cache_age_ns()}, summary.cache_age_ns() == 0};
    has_brains_cache_ |= input.cache->needs_refresh;
  }
  return has_state && (!input.cache || has_brains_cache_) &&
                 summarize_input(input).content_hash == summary.content_hash()
             ? InputFidelity::kExact
             : InputFidelity::kApproximate;
}

}  // namespace fleetbrain
