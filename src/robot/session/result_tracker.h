#pragma once

#include "robot/session/failover_detector.h"
#include "robot/session/request_cycle.h"
#include "robot/session/session_timing.h"

namespace fleetbrain {

// Only the robot knows that a previous owner still computes its input. If that input makes the
// policy fail, a shared batch on the next owner would fail too, and identify no robot. The first
// request after a move therefore waits for the previous owner's reply, and asks for a trial if that
// is overdue. See journal/decisions/brain/results_across_owners.md.
class ResultTracker {
 public:
  ResultTracker(RequestCycle& cycle, const SessionTiming& timing, FailoverDetector& detector)
      : cycle_(cycle), timing_(timing), detector_(detector) {}

  // The owner has replied to a request.
  void record_reply(bool has_chunk) {
    is_owner_computing_ = has_chunk;
    has_overdue_result_ = false;
  }
  // The owner has replied to a probe. `replied_sequence` is the newest request with a reply.
  void record_probe_reply(const proto::ProbeReply& reply, PlanSequence replied_sequence);
  // The robot leaves an owner that still replies. Call it before `timing` has the new path.
  void await_result(PlanSequence replied_sequence);
  // A previous owner, or an overtaken reply, has answered the request `sequence`.
  void record_late_reply(PlanSequence sequence, const proto::RequestSchedule& schedule);
  // Call it for each request. Ends the wait.
  void encode_request(RobotTime now, proto::ChunkRequest& request);

 private:
  struct Wait {
    PlanSequence replied_sequence;
    Duration reply_timeout;
  };

  RequestCycle& cycle_;
  const SessionTiming& timing_;
  FailoverDetector& detector_;
  bool is_owner_computing_ = false;  // By its newest message.
  bool has_overdue_result_ = false;
  std::optional<Wait> wait_;
};

}  // namespace fleetbrain
