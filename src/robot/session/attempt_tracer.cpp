#include "robot/session/attempt_tracer.h"

#include <algorithm>

namespace fleetbrain {
namespace {

// The ledger assigns the next attempt only with a reply, so more occur only in a storm of faults.
constexpr std::size_t kMaxEndedAttemptCount = 4;
constexpr std::string_view kHelpOutputName = "request_help";

}  // namespace

void AttemptTracer::observe_attempt(RobotTime now) {
  if (const AttemptNumber number = attempts_.get_attempt(); number != number_) {
    end_attempt(now);
    number_ = number;
    // An attempt that begins with a permit is that of an earlier boot.
    if (const RobotTask* task = attempts_.find_open_task(number);
        task != nullptr && attempts_.get_permitted_attempt() != number) {
      encode_attempt_key(*task, *report_.emplace().mutable_key());
      samples_.restart_interval(now);
    }
  }
  if (!report_) {
    return;
  }
  proto::AttemptTrace& trace = *report_->mutable_trace();
  if (attempts_.is_waiting_for_permit() && !trace.has_permit_request_ms()) {
    trace.set_permit_request_ms(encode_milliseconds(now - samples_.get_start_time()));
  }
  if (attempts_.get_permitted_attempt() == number_ && !trace.has_permit_ms()) {
    trace.set_permit_ms(encode_milliseconds(now - samples_.get_start_time()));
  }
}

void AttemptTracer::end_attempt(RobotTime now) {
  requests_help_ = false;
  first_sequence_.reset();
  if (!report_) {
    return;
  }
  proto::AttemptTrace& trace = *report_->mutable_trace();
  *trace.mutable_timings() = TimingSamples::summarize_intervals(now, {&samples_, 1});
  limit_trace_size(trace);
  if (ended_attempts_.size() == kMaxEndedAttemptCount) {
    ended_attempts_.erase(ended_attempts_.begin());
  }
  const auto& outcomes = journal_.get_unsaved_outcomes();
  const bool has_outcome = find_outcome(outcomes, report_->key()) != outcomes.end();
  ended_attempts_.push_back({*std::move(report_), has_outcome});
  report_.reset();
}

void AttemptTracer::record_request(PlanSequence sequence, const MotionSnapshot& snapshot) {
  if (!report_) {
    return;
  }
  first_sequence_ = first_sequence_.value_or(sequence);
  if (proto::AttemptTrace& trace = *report_->mutable_trace();
      snapshot.is_holding_item && snapshot.time && trace.has_permit_ms() && !trace.has_grasp_ms()) {
    trace.set_grasp_ms(encode_milliseconds(*snapshot.time - samples_.get_start_time()));
  }
}

void AttemptTracer::record_source(BrainId brain_id, const std::string& model_version) {
  proto::AttemptTrace& trace = *report_.value().mutable_trace();
  add_trace_owner(brain_id, trace);
  auto& versions = *trace.mutable_model_versions();
  if (model_version.empty() || (!versions.empty() && *versions.rbegin() == model_version)) {
    return;
  }
  if (versions.size() < 2) {
    trace.add_model_versions(model_version);
  } else if (model_version != versions[0]) {
    versions[1] = model_version;
  }
}

bool AttemptTracer::would_change_version(std::uint32_t model_version_hash) const {
  if (model_version_hash == 0 || !report_ || !first_sequence_) {
    return false;
  }
  const auto& versions = report_->trace().model_versions();
  return versions.empty() || hash_model_version(*versions.rbegin()) != model_version_hash;
}

void AttemptTracer::record_outputs(const proto::Chunk& chunk) {
  for (const proto::OutputSeries& output : chunk.outputs()) {
    requests_help_ |= output.name() == kHelpOutputName &&
                      std::ranges::any_of(output.values(), [](float value) { return value != 0; });
  }
}

void AttemptTracer::record_missed_chunks(PlanSequence sequence, std::uint64_t count) {
  if (TimingSamples* samples = find_samples(sequence)) {
    samples->add_missed_chunks(std::min(count, sequence.value - first_sequence_.value().value));
  }
}

void AttemptTracer::fill_sync_request(proto::SyncRequest& request) {
  request.set_requests_help(requests_help_);
  for (EndedAttempt& attempt : ended_attempts_) {
    if (attempt.has_outcome) {
      auto& outcomes = *request.mutable_outcomes();
      if (const auto outcome = find_outcome(outcomes, attempt.report.key());
          outcome != outcomes.end()) {
        *outcome->mutable_trace() = attempt.report.trace();
      }
    } else if (request.withdrawn_attempts().empty() && request.outcomes_size() <= 1) {
      *request.add_withdrawn_attempts() = attempt.report;
      attempt.first_sync_id = std::min(attempt.first_sync_id, request.sync_id());
    } else {
      attempt.first_sync_id = UINT64_MAX;  // This sync has no room for it.
    }
  }
}

void AttemptTracer::handle_sync_reply(const proto::SyncReply& reply) {
  const auto& outcomes = journal_.get_unsaved_outcomes();
  std::erase_if(ended_attempts_, [&](const EndedAttempt& attempt) {
    return attempt.has_outcome ? find_outcome(outcomes, attempt.report.key()) == outcomes.end()
                               : reply.sync_id() >= attempt.first_sync_id;
  });
}

void AttemptTracer::discard_traces() {
  report_.reset();
  first_sequence_.reset();
  ended_attempts_.clear();
}

}  // namespace fleetbrain
