#pragma once

#include "robot/session/attempt_tracer.h"
#include "robot/session/chunk_timer.h"

namespace fleetbrain {

// Reports where the robot's time goes: that of each chunk to its owner, and that of the last minute
// and of each attempt to the ledger. It informs operators and decides nothing.
class TimingRecorder {
 public:
  TimingRecorder(const RobotOptions& options, const SharedState& shared,
                 const AttemptTracker& attempts, const OutcomeJournal& journal,
                 RobotEnvironment& environment)
      : options_(options), shared_(shared), environment_(environment), tracer_(attempts, journal) {}

  // Call it after each event, and before a message is sent.
  void observe_state(RobotTime now, BootCount boot_count);
  // `request` is complete otherwise.
  void fill_chunk_request(const MotionSnapshot& snapshot, proto::ChunkRequest& request);
  // Call it for the first copy of each chunk. `header` has the chunk's start time.
  void record_chunk(RobotTime now, const ChunkHeader& header, const CaptureTime& capture,
                    const proto::Chunk& chunk, bool is_accepted);
  // `request` is complete otherwise.
  void fill_sync_request(RobotTime now, proto::SyncRequest& request);
  // Call it after the journal has had the reply.
  void handle_sync_reply(const proto::SyncReply& reply) { tracer_.handle_sync_reply(reply); }
  [[nodiscard]] const AttemptTracer& get_tracer() const { return tracer_; }

 private:
  static constexpr Duration kRecentInterval = 5s;

  void record_missed_chunks(PlanSequence sequence);

  const RobotOptions& options_;
  const SharedState& shared_;
  RobotEnvironment& environment_;
  BootCount boot_count_;
  std::uint64_t fallback_tick_count_ = 0;
  bool has_run_chunk_ = false;  // The wait for the first one is no loss of cloud control.
  RobotTime interval_end_time_ = RobotTime::min();
  std::size_t interval_index_ = 0;
  PlanSequence request_sequence_;
  PlanSequence accepted_sequence_;
  Epoch reported_epoch_;  // Of unreported_chunks_.
  std::vector<std::uint32_t> unreported_chunks_;
  std::uint32_t model_version_hash_ = 0;
  std::string model_version_;
  ChunkTimer timer_;
  AttemptTracer tracer_;
  RobotTime next_summary_time_ = RobotTime::min();
  std::uint64_t summary_term_ = 0;
  std::array<TimingSamples, 1min / kRecentInterval + 1> recent_intervals_;
};

}  // namespace fleetbrain
