#include "support/http/http_client.h"

#include "support/http/async_http_client.h"

namespace fleetbrain {

struct HttpClient::State {
  explicit State(std::filesystem::path ca_path) : client(loop, std::move(ca_path)) {}

  EventLoop loop{/*concurrency_hint=*/1};
  AsyncHttpClient client;
};

HttpClient::HttpClient(HttpOrigin origin, std::filesystem::path ca_path)
    : origin_(std::move(origin)), state_(std::make_unique<State>(std::move(ca_path))) {}

HttpClient::~HttpClient() = default;

Result<HttpResponse> HttpClient::send_request(const HttpRequest& request, Duration timeout) {
  Result<HttpResponse> result = Error{};
  state_->client.send_request(origin_, request, timeout,
                              [&](Result<HttpResponse> response) { result = std::move(response); });
  state_->loop.restart();
  state_->loop.run();
  return result;
}

}  // namespace fleetbrain
