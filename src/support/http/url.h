#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "fleetbrain/result.h"
#include "support/common/endpoint.h"

namespace fleetbrain {

struct HttpOrigin {
  Endpoint endpoint;
  std::string host;  // The name or address that the certificate must match.
  bool uses_tls = false;

  auto operator<=>(const HttpOrigin&) const = default;
};

// Parses "http://host:port" or "https://host:port". Refuses plain HTTP off loopback, which would
// expose the token. Returns one origin for each address of the host.
Result<std::vector<HttpOrigin>> parse_origins(std::string_view url);
// Plain HTTP for a loopback address, and HTTPS for any other.
HttpOrigin make_origin(const Endpoint& endpoint);
std::string format_origin(const HttpOrigin& origin);
// Returns "host:port" with the name of the URL, by which a reverse proxy selects its server.
std::string format_host_header(const HttpOrigin& origin);

// Percent-encodes a path segment or a query value.
std::string encode_url_component(std::string_view text);

}  // namespace fleetbrain
