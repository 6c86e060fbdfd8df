#pragma once

#include <filesystem>
#include <memory>

#include "fleetbrain/result.h"
#include "support/http/http_message.h"
#include "support/http/url.h"

namespace fleetbrain {

// A blocking AsyncHttpClient for one origin, which documents `ca_path`, `timeout` and the errors.
// Not thread-safe.
class HttpClient {
 public:
  HttpClient(HttpOrigin origin, std::filesystem::path ca_path);
  ~HttpClient();

  Result<HttpResponse> send_request(const HttpRequest& request, Duration timeout);

 private:
  struct State;  // Keeps Asio's headers out of every command of the CLI.

  HttpOrigin origin_;
  std::unique_ptr<State> state_;
};

}  // namespace fleetbrain
