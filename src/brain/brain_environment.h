#pragma once

#include <algorithm>
#include <cstdint>
#include <limits>
#include <vector>

#include "fleetbrain/policy.h"
#include "proto/ledger.pb.h"
#include "support/common/datagram.h"

namespace fleetbrain {

// What a driver's packet handling allows, however fast the policy is.
struct DriverLimits {
  double capacity_hz = std::numeric_limits<double>::infinity();  // Above 0.
  Duration read_delay{};  // How long a request can wait before the core sees it.
  // The part of capacity_hz that probes take. It lowers rates, but starts no shedding, because a
  // shed robot probes its standby.
  double probe_rate_hz = 0;
  // The retry_after of a shed robot, which bounds the time from its readmission to its next
  // request. PacketLimit raises it.
  Duration shed_retry_time = 400ms;

  [[nodiscard]] double get_request_capacity_hz() const {
    return std::max(capacity_hz - probe_rate_hz, capacity_hz / 2);
  }
};

struct QuarantineEvent {
  SiteId site_id;
  RobotId robot_id;
  Duration duration{};
  std::string cause;
};

// The effects of a BrainCore. No method may call back into the core before it returns.
class BrainEnvironment : public DatagramSink {
 public:
  // Runs the policy on an idle worker. Answer with BrainCore::handle_batch_completion.
  virtual void start_batch(std::size_t worker_index, std::vector<PolicyInput> inputs) = 0;
  // Passes the request to this brain's LedgerNode. Answer, if at all, with
  // BrainCore::handle_ledger_response.
  virtual void submit_ledger_request(std::uint64_t request_id, proto::LedgerRequest request) = 0;
  // Called from BrainCore::handle_batch_completion.
  virtual void observe_quarantine(const QuarantineEvent& /*event*/) {}
};

}  // namespace fleetbrain
