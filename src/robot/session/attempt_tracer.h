#pragma once

#include "robot/picks/attempt_tracker.h"
#include "robot/session/timing_samples.h"

namespace fleetbrain {

// Records the trace of the open attempt, and keeps those of ended attempts until the ledger has
// them. A trace is in no journal, so a new boot loses it.
class AttemptTracer {
 public:
  AttemptTracer(const AttemptTracker& attempts, const OutcomeJournal& journal)
      : attempts_(attempts), journal_(journal) {}

  // Call it after each event that can have changed the attempt.
  void observe_attempt(RobotTime now);
  // Call it with the snapshot of each request.
  void record_request(PlanSequence sequence, const MotionSnapshot& snapshot);
  // Of an accepted chunk. `model_version` is empty if it is unknown.
  void record_source(BrainId brain_id, const std::string& model_version);
  // Whether the open attempt has run a chunk of another model version, or still awaits its first.
  [[nodiscard]] bool would_change_version(std::uint32_t model_version_hash) const;
  // Returns the samples of the open attempt if it covers the request, and otherwise nullptr.
  TimingSamples* find_samples(PlanSequence sequence) {
    return first_sequence_ && sequence >= *first_sequence_ ? &samples_ : nullptr;
  }
  // The request `sequence` follows `count` consecutive ones without a chunk.
  void record_missed_chunks(PlanSequence sequence, std::uint64_t count);
  void record_fallback(Duration duration) { samples_.add_fallback(duration); }
  // Of an accepted chunk. The ledger learns of its request for help with the next sync.
  void record_outputs(const proto::Chunk& chunk);

  // `request` has its outcomes.
  void fill_sync_request(proto::SyncRequest& request);
  void handle_sync_reply(const proto::SyncReply& reply);
  void discard_traces();

 private:
  struct EndedAttempt {
    proto::Outcome report;  // The key and the trace.
    bool has_outcome = false;
    std::uint64_t first_sync_id = UINT64_MAX;  // All later syncs list it too, if it has no outcome.
  };

  void end_attempt(RobotTime now);

  const AttemptTracker& attempts_;
  const OutcomeJournal& journal_;
  AttemptNumber number_;
  std::optional<proto::Outcome> report_;  // Of the open attempt, if it is traced.
  std::optional<PlanSequence> first_sequence_;
  TimingSamples samples_;
  bool requests_help_ = false;
  std::vector<EndedAttempt> ended_attempts_;  // Oldest first.
};

}  // namespace fleetbrain
