#pragma once

#include <cstddef>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "fleetbrain/time.h"

namespace fleetbrain {

// The transport refuses a larger request body with 413.
inline constexpr std::size_t kMaxHttpBodyBytes = 8 << 20;

struct HttpHeader {
  std::string name;
  std::string value;
};

struct HttpRequest {
  std::string method;
  std::string target;  // The path and the query, percent-encoded.
  std::vector<HttpHeader> headers;
  std::string body;
  Duration unread_time{};  // Set by a server for a POST: how long it has waited in its socket.
  // Set by a server. Call it only on the handler's thread, before the response.
  std::function<bool()> is_client_closed;
};

// The transport adds Content-Length and the connection headers.
struct HttpResponse {
  int status = 200;
  std::vector<HttpHeader> headers;
  std::string body;
};

using HttpCallback = std::function<void(BrainTime now, HttpResponse response)>;

// Compares names without regard to case.
std::optional<std::string_view> find_header(const std::vector<HttpHeader>& headers,
                                            std::string_view name);

HttpResponse make_json_response(int status, std::string body);
// An application/problem+json response (RFC 9457), with Retry-After if `status` is 429 or 503.
HttpResponse make_problem_response(int status, std::string_view detail);

}  // namespace fleetbrain
