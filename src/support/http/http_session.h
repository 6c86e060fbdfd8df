#pragma once

#include <array>
#include <atomic>
#include <boost/asio/ssl/context.hpp>
#include <memory>
#include <unordered_set>

#include "support/http/connection_table.h"
#include "support/http/http_server.h"
#include "support/http/memory_budget.h"

namespace fleetbrain {

// One connection. It lives as long as an operation or a handler's callback is pending.
class HttpSession {
 public:
  virtual ~HttpSession() = default;
  virtual void close_if_expired(BrainTime now) = 0;
};

// Shared by all event loops of one server.
struct HttpTotals {
  std::array<std::atomic<std::uint64_t>, 600> response_counts{};  // By status code.
  std::shared_ptr<ConnectionTable> connections = std::make_shared<ConnectionTable>();
  std::atomic<std::size_t> active_request_count = 0;
  MemoryBudget request_budget{16 * kMaxHttpBodyBytes};
  MemoryBudget response_budget{8 * kMaxHttpBodyBytes};
};

// Shared by the sessions of one event loop, which can destroy them after the server.
struct HttpServerState {
  HttpServerSettings settings;
  HttpHandler handler;
  HttpAuthenticator authenticator;
  std::shared_ptr<HttpTotals> totals;
  std::unordered_set<HttpSession*> sessions;
};

struct HttpConnection {
  TcpSocket socket;
  std::unique_ptr<ConnectionTable::Entry> entry;  // Destroyed before `socket`.
};

// `tls_context` is nullptr for plain HTTP.
void start_http_session(std::shared_ptr<HttpServerState> state, HttpConnection connection,
                        boost::asio::ssl::context* tls_context);

}  // namespace fleetbrain
