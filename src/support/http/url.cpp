#include "support/http/url.h"

#include <fmt/format.h>

#include <boost/algorithm/string/predicate.hpp>

#include "support/common/check.h"
#include "support/tls/tls_client.h"

namespace fleetbrain {

Result<std::vector<HttpOrigin>> parse_origins(std::string_view url) {
  const bool uses_tls = boost::istarts_with(url, "https://");
  if (!uses_tls && !boost::istarts_with(url, "http://")) {
    return Error{fmt::format("URL \"{}\" does not start with http:// or https://", url)};
  }
  std::string_view address = url.substr(url.find("//") + 2);
  address.remove_suffix(address.ends_with('/') ? 1 : 0);
  const auto endpoints = resolve_endpoints(address);
  RETURN_IF_ERROR(endpoints);
  std::vector<HttpOrigin> origins;
  for (const Endpoint& endpoint : *endpoints) {
    if (uses_tls || is_loopback(endpoint)) {
      origins.push_back({endpoint, get_host(address), uses_tls});
    }
  }
  if (origins.empty()) {
    return Error{fmt::format("URL \"{}\" is not a loopback address, so it needs https://", url)};
  }
  return origins;
}

HttpOrigin make_origin(const Endpoint& endpoint) {
  return {endpoint, get_host(format_endpoint(endpoint)), !is_loopback(endpoint)};
}

std::string format_origin(const HttpOrigin& origin) {
  return (origin.uses_tls ? "https://" : "http://") + format_endpoint(origin.endpoint);
}

std::string format_host_header(const HttpOrigin& origin) {
  const bool is_ipv6_address = origin.host.find(':') != std::string::npos;
  return fmt::format("{}:{}", is_ipv6_address ? "[" + origin.host + "]" : origin.host,
                     origin.endpoint.port);
}

std::string encode_url_component(std::string_view text) {
  std::string result;
  for (const char character : text) {
    const auto byte = static_cast<unsigned char>(character);
    const bool is_unreserved = std::isalnum(byte) != 0 || byte == '-' || byte == '_';
    result += is_unreserved ? std::string(1, character) : fmt::format("%{:02X}", byte);
  }
  return result;
}

}  // namespace fleetbrain
