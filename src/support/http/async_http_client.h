#pragma once

#include <filesystem>
#include <functional>
#include <memory>

#include "fleetbrain/result.h"
#include "support/http/http_message.h"
#include "support/http/url.h"
#include "support/net/event_loop.h"

namespace fleetbrain {

// The code of an Error that occurred before any byte of the request was sent.
inline constexpr int kRequestNotSentCode = -1;

// Sends concurrent HTTP/1.1 requests over persistent connections. It belongs to the thread of its
// loop, and is destroyed only after the loop has stopped.
class AsyncHttpClient {
 public:
  // After an Error without kRequestNotSentCode, the request may or may not have arrived.
  using Callback = std::function<void(Result<HttpResponse> response)>;

  // `ca_path` holds the trusted certificates, which may also name kCertificateHostName in place of
  // the host. If it is empty, the system's authorities are trusted. Only HTTPS reads it.
  AsyncHttpClient(EventLoop& loop, std::filesystem::path ca_path);
  ~AsyncHttpClient();

  // Calls `callback` exactly once, and not before returning. `timeout` includes the time to
  // connect, which is also limited to 2 s. It restarts if a part of the response's body has
  // arrived within it.
  void send_request(const HttpOrigin& origin, const HttpRequest& request, Duration timeout,
                    Callback callback);

 private:
  class Connection;
  struct Pool;
  std::unique_ptr<Pool> pool_;
};

}  // namespace fleetbrain
