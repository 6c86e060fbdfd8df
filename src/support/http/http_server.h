#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "support/http/http_message.h"
#include "support/http/http_server_settings.h"
#include "support/net/event_loop.h"

namespace boost::asio::ssl {
class context;
}

namespace fleetbrain {

// Must call `callback` exactly once, on the event loop that called the handler.
using HttpHandler =
    std::function<void(BrainTime now, const HttpRequest& request, HttpCallback callback)>;

// Returns the refusal of a request whose Authorization header is not valid. The body is empty.
using HttpAuthenticator = std::function<std::optional<HttpResponse>(const HttpRequest& request)>;

struct HttpCounters {
  std::map<int, std::uint64_t> response_counts;  // By status code.
  std::uint64_t refused_connection_count = 0;
  std::size_t connection_count = 0;
  std::size_t active_request_count = 0;  // Received, and not yet answered in full.
};

struct HttpTotals;

// An HTTP/1.1 server with keep-alive, and with limits on connections, sizes and times.
// `authenticator` decides which clients may hold connections and memory, by default all. It does
// not replace the handler's own check.
class HttpServer {
 public:
  HttpServer(EventLoop& loop, const HttpServerSettings& settings, HttpHandler handler,
             HttpAuthenticator authenticator = {});
  ~HttpServer();

  // From now on connections are served on the added loops, and only accepted on the first. The
  // thread of `loop` must not have started, and must stop before the server is destroyed.
  void add_worker(EventLoop& loop, HttpHandler handler, HttpAuthenticator authenticator = {});

  // Later connections use TLS with this certificate chain. On an error the old one stays.
  Result<> load_certificate(const std::filesystem::path& certificate_path,
                            const std::filesystem::path& private_key_path);
  // Fails for an address other than loopback unless a certificate has been loaded.
  Result<> start_listening(const Endpoint& endpoint);
  void update_settings(const HttpServerSettings& settings);

  [[nodiscard]] Endpoint get_endpoint() const { return listener_.get_endpoint(); }
  [[nodiscard]] HttpCounters get_counters() const;

 private:
  class Worker;

  void accept_connection(TcpSocket socket);
  Worker& select_worker();

  HttpServerSettings settings_;
  std::shared_ptr<boost::asio::ssl::context> tls_context_;  // nullptr for plain HTTP.
  std::shared_ptr<HttpTotals> totals_;
  std::vector<std::unique_ptr<Worker>> workers_;  // The first is on the server's own loop.
  std::size_t accepted_connection_count_ = 0;
  std::uint64_t refused_connection_count_ = 0;
  TcpListener listener_;
};

}  // namespace fleetbrain
