#pragma once

#include <cstdint>
#include <vector>

#include "fleetbrain/policy.h"
#include "proto/ledger.pb.h"
#include "protocol/datagram.h"

namespace fleetbrain {

// The effects of a BrainCore. No method may call back into the core before it returns.
class BrainEnvironment : public DatagramSink {
 public:
  // Runs the policy on an idle worker. Answer with BrainCore::handle_batch_completion.
  virtual void start_batch(std::size_t worker_index, std::vector<PolicyInput> inputs) = 0;
  // Passes the request to this brain's LedgerNode. Answer, if at all, with
  // BrainCore::handle_ledger_response.
  virtual void submit_ledger_request(std::uint64_t request_id, proto::LedgerRequest request) = 0;
};

}  // namespace fleetbrain
