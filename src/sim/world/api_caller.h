#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <map>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>

#include "sim/scenario/zones.h"
#include "support/common/random.h"
#include "support/http/http_message.h"

namespace fleetbrain::sim {

// Carries the warehouse system's requests to the brains.
class HttpTransport {
 public:
  virtual ~HttpTransport() = default;
  // Answer with WarehouseClient::handle_response of `site`, after this call has returned, or never:
  // the client has its own timeout, kHttpTimeout. The request has its Authorization header.
  virtual void send_request(std::uint32_t site, std::uint64_t request_id, std::uint32_t brain,
                            HttpRequest request) = 0;
};

inline constexpr Duration kHttpTimeout = 4s;

struct ApiReply {
  Duration request_time{};
  Duration latency{};
  int status = 0;              // 0 for a timeout or a failed connection.
  const nlohmann::json& body;  // Not an object if it is missing or malformed.

  [[nodiscard]] Duration get_time() const { return request_time + latency; }
};

// Calls one site's API through a few brains, as a client behind a load balancer does, and replaces
// a brain that fails.
class ApiCaller {
 public:
  using Callback = std::function<void(const ApiReply& reply)>;

  struct Options {
    std::uint32_t site = 0;
    std::string site_name;
    std::string token;
    IndexRange brains;  // Those of the home zone.
  };

  ApiCaller(Options options, Random random, HttpTransport& transport);

  // Sends a POST if `body` is not empty, and a GET otherwise. `path` follows /v1/sites/{site}.
  void call_api(Duration now, const std::string& path, std::string body, Callback callback);
  void handle_response(Duration now, std::uint64_t request_id,
                       const std::optional<HttpResponse>& response);
  void handle_timeout(Duration now);
  [[nodiscard]] Duration get_next_deadline() const;

 private:
  struct PendingCall {
    Duration request_time;
    std::size_t brain_slot;
    Callback callback;
  };

  std::uint32_t draw_brain();

  Options options_;
  Random random_;
  HttpTransport& transport_;
  std::array<std::uint32_t, 4> brains_{};
  std::map<std::uint64_t, PendingCall> pending_calls_;  // The oldest is first.
  std::uint64_t next_request_id_ = 0;
};

}  // namespace fleetbrain::sim
