#pragma once

#include <array>
#include <atomic>
#include <boost/asio/ssl/context.hpp>
#include <memory>
#include <unordered_set>

#include "http/http_server.h"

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
  std::atomic<std::size_t> connection_count = 0;
  std::atomic<std::size_t> active_request_count = 0;
  std::atomic<std::size_t> reserved_body_bytes = 0;
};

// Shared by the sessions of one event loop, which can destroy them after the server.
struct HttpServerState {
  ApiSettings settings;
  HttpHandler handler;
  std::shared_ptr<HttpTotals> totals;
  std::unordered_set<HttpSession*> sessions;
};

// The caller has counted the connection. `tls_context` is nullptr for plain HTTP.
void start_http_session(std::shared_ptr<HttpServerState> state, TcpSocket socket,
                        boost::asio::ssl::context* tls_context);

}  // namespace fleetbrain
