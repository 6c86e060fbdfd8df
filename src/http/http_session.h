#pragma once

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

struct HttpServerState {
  ApiSettings settings;
  HttpHandler handler;
  std::shared_ptr<boost::asio::ssl::context> tls_context;  // nullptr for plain HTTP.
  std::unordered_set<HttpSession*> sessions;
  std::size_t reserved_body_bytes = 0;
  HttpCounters counters;
};

void start_http_session(std::shared_ptr<HttpServerState> state, TcpSocket socket);

}  // namespace fleetbrain
