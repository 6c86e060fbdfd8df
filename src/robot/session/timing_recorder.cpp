#include "robot/session/timing_recorder.h"

namespace fleetbrain {

void TimingRecorder::observe_state(RobotTime now, BootCount boot_count) {
  // The new boot can be that of another ledger, which must not learn of earlier attempts.
  if (std::exchange(boot_count_, boot_count) != boot_count) {
    tracer_.discard_traces();
  }
  if (now >= interval_end_time_) {
    interval_end_time_ = now + kRecentInterval;
    interval_index_ = (interval_index_ + 1) % recent_intervals_.size();
    recent_intervals_[interval_index_].restart_interval(now);
  }
  const std::uint64_t count = shared_.fallback_tick_count.load(std::memory_order_relaxed);
  if (const std::uint64_t new_count = count - std::exchange(fallback_tick_count_, count)) {
    const Duration duration = options_.tick_period * static_cast<std::int64_t>(new_count);
    recent_intervals_[interval_index_].add_fallback(has_run_chunk_ ? duration : 0ns);
    tracer_.record_fallback(duration);
  }
  has_run_chunk_ = shared_.adopted_epoch.load(std::memory_order_relaxed) != Epoch{};
  tracer_.observe_attempt(now);
}

void TimingRecorder::record_missed_chunks(PlanSequence sequence) {
  if (has_run_chunk_ && sequence.value > accepted_sequence_.value + 1) {
    const std::uint64_t count = sequence.value - accepted_sequence_.value - 1;
    recent_intervals_[interval_index_].add_missed_chunks(count);
    tracer_.record_missed_chunks(sequence, count);
  }
}

void TimingRecorder::fill_chunk_request(const MotionSnapshot& snapshot,
                                        proto::ChunkRequest& request) {
  const PlanSequence sequence{request.sequence()};
  // A boot has begun, or an operator's observations have used the sequences between.
  if (std::exchange(request_sequence_, sequence).value + 1 != sequence.value) {
    accepted_sequence_ = {sequence.value - 1};
  }
  request.clear_chunk_timings();
  if (Epoch{request.grant().epoch()} == reported_epoch_) {
    request.mutable_chunk_timings()->Add(unreported_chunks_.begin(), unreported_chunks_.end());
  }
  unreported_chunks_.clear();
  request.set_model_version_hash(request.has_task() ? model_version_hash_ : 0);
  tracer_.record_request(sequence, snapshot);
  // While the arm is covered, the earlier requests can be in flight.
  if (request.coverage_ns() == 0) {
    record_missed_chunks(sequence);
  }
}

void TimingRecorder::record_chunk(RobotTime now, const ChunkHeader& header,
                                  const CaptureTime& capture, const proto::Chunk& chunk,
                                  bool is_accepted) {
  if (chunk.has_model_version() && chunk.model_version() != model_version_) {
    model_version_ = chunk.model_version();
    model_version_hash_ = hash_model_version(model_version_);
  }
  TimingSamples* attempt_samples = tracer_.find_samples(header.sequence);
  if (is_accepted) {
    record_missed_chunks(header.sequence);
    accepted_sequence_ = std::max(accepted_sequence_, header.sequence);
  }
  if (is_accepted && attempt_samples != nullptr) {
    tracer_.record_source(header.lease.brain_id, chunk.has_model_time_us() ? model_version_ : "");
    tracer_.record_outputs(chunk);
  }
  if (!chunk.schedule().has_arrival_time_us()) {
    return;
  }
  const ChunkTiming timing = timer_.measure_chunk(now, header, capture, chunk);
  environment_.observe_chunk_timing(now, header.sequence, timing);
  ChunkParts<DurationCode> codes;
  std::ranges::transform(timing.values, codes.values.begin(), encode_duration);
  recent_intervals_[interval_index_].add_chunk(codes);
  if (attempt_samples != nullptr) {
    attempt_samples->add_chunk(codes);
  }
  if (std::exchange(reported_epoch_, header.lease.epoch) != header.lease.epoch) {
    unreported_chunks_.clear();
  }
  if (chunk.has_model_time_us() && std::ssize(unreported_chunks_) < kMaxReportedChunkCount) {
    unreported_chunks_.push_back(pack_robot_parts(codes));
  }
}

void TimingRecorder::fill_sync_request(RobotTime now, proto::SyncRequest& request) {
  tracer_.fill_sync_request(request);
  // Outcomes can fill the packet. A new leader knows no earlier summary.
  if (request.outcomes().empty() && request.withdrawn_attempts().empty() &&
      (now >= next_summary_time_ || request.leader_term() != summary_term_)) {
    *request.mutable_recent_timings() = TimingSamples::summarize_intervals(now, recent_intervals_);
    summary_term_ = request.leader_term();
    next_summary_time_ = request.recent_timings().chunk_count() > 0 ? now + kRecentInterval : now;
  }
}

}  // namespace fleetbrain
