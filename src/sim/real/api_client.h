#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "api/http.h"
#include "net/event_loop.h"

namespace fleetbrain::sim {

// Sends concurrent requests to the brains' APIs over persistent connections: HTTP to a loopback
// address, and HTTPS to any other. It belongs to the thread of its loop, and is destroyed only
// after the loop has stopped.
class ApiClient {
 public:
  // The response is std::nullopt after a timeout or a failed connection.
  using Callback = std::function<void(std::optional<HttpResponse> response)>;

  // `certificate_path` holds the only certificates that are trusted.
  ApiClient(EventLoop& loop, const std::filesystem::path& certificate_path);
  ~ApiClient();

  // Calls `callback` exactly once, and not before returning.
  void send_request(const Endpoint& endpoint, const HttpRequest& request, Duration timeout,
                    Callback callback);

 private:
  class Connection;
  struct Pool;
  std::unique_ptr<Pool> pool_;
};

}  // namespace fleetbrain::sim
