#pragma once

#include <memory>
#include <vector>

#include "api/api_handler.h"
#include "support/http/http_server.h"

namespace fleetbrain {

// Threads that serve HTTP connections, so that sockets, TLS and JSON do not delay consensus. Each
// answers the routes under /v1/sites/ itself, and passes every other request to the ledger thread.
// Call the methods on the ledger thread. The object must outlive that thread's EventLoop, whose
// queued handlers can own connections.
class ApiThreads {
 public:
  ApiThreads();
  ~ApiThreads();

  // `ledger` and `ledger_thread_api` are called only on `ledger_loop`.
  void start_threads(EventLoop& ledger_loop, LedgerClient& ledger, ApiHandler& ledger_thread_api,
                     HttpServer& server, const std::shared_ptr<const ClusterConfig>& config,
                     const TokenSet& tokens);
  void update_config(const std::shared_ptr<const ClusterConfig>& config, const TokenSet& tokens);
  // Call it before any argument of start_threads is destroyed.
  void stop_threads();

 private:
  class Worker;
  std::vector<std::unique_ptr<Worker>> workers_;
};

}  // namespace fleetbrain
