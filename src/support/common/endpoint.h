#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include <array>
#include <compare>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "fleetbrain/result.h"

namespace fleetbrain {

// An IP address and port. An IPv4 address is stored in its IPv4-mapped IPv6 form.
struct Endpoint {
  std::array<std::uint8_t, 16> address{};
  std::uint16_t port = 0;
  friend auto operator<=>(const Endpoint&, const Endpoint&) = default;
};

// `address` is in host byte order.
Endpoint make_ipv4_endpoint(std::uint32_t address, std::uint16_t port);
bool is_ipv4(const Endpoint& endpoint);
bool is_loopback(const Endpoint& endpoint);
// True for 0.0.0.0 and ::.
bool is_wildcard(const Endpoint& endpoint);

struct HostPort {
  std::string host;
  std::uint16_t port = 0;
};

// Parses "host:port" or "[ipv6]:port".
Result<HostPort> parse_host_port(std::string_view text);
// `text` is as for parse_host_port. Blocks on the resolver if the host is a name. Skips link-local
// IPv6 addresses, and fails if the host has no other.
Result<std::vector<Endpoint>> resolve_endpoints(std::string_view text);
// The first of resolve_endpoints.
Result<Endpoint> resolve_endpoint(std::string_view text);
// The inverse of resolve_endpoint, with a numeric host.
std::string format_endpoint(const Endpoint& endpoint);

// The argument of the socket calls.
struct SocketAddress {
  sockaddr_storage storage{};
  socklen_t size = sizeof(storage);

  sockaddr* get_pointer() { return reinterpret_cast<sockaddr*>(&storage); }
  const sockaddr* get_pointer() const { return reinterpret_cast<const sockaddr*>(&storage); }
};

// Returns an AF_INET address for an IPv4 endpoint, and an AF_INET6 address otherwise.
SocketAddress to_socket_address(const Endpoint& endpoint);
// Requires an AF_INET or AF_INET6 address.
Endpoint to_endpoint(const sockaddr& address);

}  // namespace fleetbrain
