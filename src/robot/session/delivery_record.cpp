#include "robot/session/delivery_record.h"

#include <algorithm>
#include <utility>

#include "protocol/recovery_limit.h"

namespace fleetbrain {
namespace {

// Only a move shows whether a path has been repaired, and it puts the robot's coverage at risk.
constexpr Duration kMinPenalty = 30s;
constexpr Duration kMaxPenalty = 8min;

}  // namespace

void DeliveryRecord::record_failure(RobotTime now, proto::PathFault fault, int count) {
  failure_count_ += count;
  fault_ = fault;
  failure_time_ = now;
}

void DeliveryRecord::record_reply(RobotTime now, bool ends_fallback) {
  if (std::exchange(fault_, proto::PATH_FAULT_NONE) != proto::PATH_FAULT_NONE && ends_fallback) {
    retention_end_time_ = now + kRecoveryTimeLimit;
  }
  if (now >= retention_end_time_) {
    failure_count_ = 0;
  }
}

void DeliveryRecord::record_departure(RobotTime now, bool has_failed) {
  failure_count_ = 0;
  fault_ = proto::PATH_FAULT_NONE;
  retention_end_time_ = RobotTime::min();
  penalty_ = has_failed ? std::clamp(2 * penalty_, kMinPenalty, kMaxPenalty) : 0ns;
  penalty_end_time_ = now + penalty_;
}

}  // namespace fleetbrain
