#pragma once

#include <atomic>
#include <functional>

#include "ledger/ledger_client.h"
#include "server/chunk_service.h"
#include "support/net/event_loop.h"

namespace fleetbrain {

// Passes the chunk service's ledger requests to the ledger's thread, through a bounded queue.
class RobotCallForwarder {
 public:
  using ResponseHandler = std::function<void(std::uint64_t request_id, proto::LedgerResponse)>;

  // `ledger` and `handle_response` are called only on `ledger_loop`.
  RobotCallForwarder(EventLoop& ledger_loop, LedgerClient& ledger, ResponseHandler handle_response)
      : ledger_loop_(ledger_loop), ledger_(ledger), handle_response_(std::move(handle_response)) {}

  // May be called on any thread.
  void post_requests(LedgerRequests requests);

 private:
  EventLoop& ledger_loop_;
  LedgerClient& ledger_;
  ResponseHandler handle_response_;
  std::atomic<std::size_t> posted_request_count_ = 0;
};

}  // namespace fleetbrain
