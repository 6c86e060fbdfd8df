#pragma once

#include <optional>
#include <span>
#include <string>

#include "fleetbrain/result.h"
#include "fleetbrain/robot_types.h"
#include "proto/robot_control.pb.h"

namespace fleetbrain {

// Why the robot gets no chunks: the newest request was not sent, or the owner's newest reply held
// no usable chunk. The descriptions are for operators; no decision depends on them.
class RefusalState {
 public:
  void record_send_result(const Result<>& result);
  void record_chunk_result(const Result<>& result);
  void record_go_local(const proto::GoLocal& message, std::span<const JointSpecification> joints);
  void record_outdated_owner() {
    record_chunk_result(
        Error{"the owner runs a release before 0.3.0, which cannot serve this SDK"});
  }
  // Returns false if no refusal of the owner was recorded.
  bool clear_reply();

  [[nodiscard]] bool is_refused() const { return send_error_ || reply_; }
  [[nodiscard]] bool has_send_error() const { return send_error_.has_value(); }
  [[nodiscard]] proto::GoLocal::Reason get_reason() const;
  // Empty unless the cause applies in `state`.
  [[nodiscard]] std::string get_description(SessionState state) const;

 private:
  struct Refusal {
    proto::GoLocal::Reason reason;  // REASON_UNSPECIFIED for a late or invalid chunk.
    std::string description;
  };

  std::optional<Error> send_error_;
  std::optional<Refusal> reply_;
};

}  // namespace fleetbrain
