#pragma once

#include <functional>

#include "fleetbrain/time.h"
#include "proto/ledger.pb.h"

namespace fleetbrain {

using LedgerCallback = std::function<void(BrainTime now, proto::LedgerResponse response)>;

// Routes a request to the leader of its site.
class LedgerClient {
 public:
  virtual ~LedgerClient() = default;
  // `callback` runs exactly once, possibly inside this call; with STATUS_UNAVAILABLE if no leader
  // has answered within `timeout`. A request can be delivered more than once.
  virtual void submit_request(BrainTime now, proto::LedgerRequest request, Duration timeout,
                              LedgerCallback callback) = 0;
};

}  // namespace fleetbrain
