#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <map>
#include <memory>

#include "api/http.h"
#include "config/config_file.h"
#include "net/event_loop.h"

namespace fleetbrain {

// Must call `callback` exactly once, on the server's event loop.
using HttpHandler =
    std::function<void(BrainTime now, const HttpRequest& request, HttpCallback callback)>;

struct HttpCounters {
  std::map<int, std::uint64_t> response_counts;  // By status code.
  std::uint64_t refused_connection_count = 0;
  std::size_t connection_count = 0;
  std::size_t active_request_count = 0;  // Received, and not yet answered in full.
};

struct HttpServerState;

// An HTTP/1.1 server with keep-alive, and with limits on connections, sizes and times.
class HttpServer {
 public:
  HttpServer(EventLoop& loop, const ApiSettings& settings, HttpHandler handler);
  ~HttpServer();

  // Later connections use TLS with this certificate chain. On an error the old one stays.
  Result<> load_certificate(const std::filesystem::path& certificate_path,
                            const std::filesystem::path& private_key_path);
  // Fails for an address other than loopback unless a certificate has been loaded.
  Result<> start_listening(const Endpoint& endpoint);
  void update_settings(const ApiSettings& settings);

  [[nodiscard]] Endpoint get_endpoint() const { return listener_.get_endpoint(); }
  [[nodiscard]] const HttpCounters& get_counters() const;

 private:
  void accept_connection(TcpSocket socket);
  void close_expired_sessions(BrainTime now);

  // Shared with the sessions, which the event loop can destroy after the server.
  std::shared_ptr<HttpServerState> state_;
  LoopTimer timer_;
  TcpListener listener_;
};

}  // namespace fleetbrain
