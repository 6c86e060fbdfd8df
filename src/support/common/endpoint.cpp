#include "support/common/endpoint.h"

#include <arpa/inet.h>
#include <netdb.h>

#include <algorithm>
#include <cstring>
#include <memory>

#include "support/common/check.h"
#include "support/common/text.h"

namespace fleetbrain {
namespace {

constexpr std::array<std::uint8_t, 12> kIpv4Prefix{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff};

// Such an address needs an interface index, which differs between the hosts that share an Endpoint.
bool is_link_local_ipv6(const Endpoint& endpoint) {
  return endpoint.address[0] == 0xfe && (endpoint.address[1] & 0xc0) == 0x80;
}

}  // namespace

Endpoint make_ipv4_endpoint(std::uint32_t address, std::uint16_t port) {
  Endpoint endpoint{.port = port};
  const std::uint32_t network_address = htonl(address);
  std::ranges::copy(kIpv4Prefix, endpoint.address.begin());
  std::memcpy(&endpoint.address[kIpv4Prefix.size()], &network_address, sizeof(network_address));
  return endpoint;
}

bool is_ipv4(const Endpoint& endpoint) {
  return std::equal(kIpv4Prefix.begin(), kIpv4Prefix.end(), endpoint.address.begin());
}

bool is_wildcard(const Endpoint& endpoint) {
  return endpoint.address == Endpoint{}.address ||
         endpoint.address == make_ipv4_endpoint(0, 0).address;
}

bool is_loopback(const Endpoint& endpoint) {
  if (is_ipv4(endpoint)) {
    return endpoint.address[kIpv4Prefix.size()] == IN_LOOPBACKNET;
  }
  return std::memcmp(endpoint.address.data(), &in6addr_loopback, endpoint.address.size()) == 0;
}

Result<HostPort> parse_host_port(std::string_view text) {
  const std::size_t colon = text.rfind(':');
  const std::string_view port_text = colon == std::string_view::npos ? "" : text.substr(colon + 1);
  const auto port = parse_integer<std::uint16_t>(port_text);
  if (!port || colon == 0) {
    return Error{"address \"" + std::string(text) + "\" is not HOST:PORT with a port in 0-65535"};
  }
  std::string host(text.substr(0, colon));
  if (host.starts_with('[') && host.ends_with(']')) {
    host = host.substr(1, host.size() - 2);
  }
  return HostPort{std::move(host), *port};
}

Result<std::vector<Endpoint>> resolve_endpoints(std::string_view text) {
  const Result<HostPort> host_port = parse_host_port(text);
  RETURN_IF_ERROR(host_port);
  const auto& [host, port] = *host_port;
  const addrinfo hints{.ai_socktype = SOCK_DGRAM};
  addrinfo* addresses = nullptr;
  if (const int error = getaddrinfo(host.c_str(), nullptr, &hints, &addresses); error != 0) {
    return Error{"cannot resolve host \"" + host + "\": " + gai_strerror(error)};
  }
  const std::unique_ptr<addrinfo, decltype(&freeaddrinfo)> owner(addresses, freeaddrinfo);
  std::vector<Endpoint> endpoints;
  for (const addrinfo* address = addresses; address != nullptr; address = address->ai_next) {
    if (const Endpoint endpoint = to_endpoint(*address->ai_addr); !is_link_local_ipv6(endpoint)) {
      endpoints.push_back({endpoint.address, port});
    }
  }
  if (!endpoints.empty()) {
    return endpoints;
  }
  return Error{"host \"" + host +
               "\" is a link-local IPv6 address (fe80::/10), which is not supported; use a unique "
               "local (fd00::/8), global or IPv4 address"};
}

Result<Endpoint> resolve_endpoint(std::string_view text) {
  const Result<std::vector<Endpoint>> endpoints = resolve_endpoints(text);
  if (!endpoints) {
    return endpoints.error();
  }
  return endpoints->front();
}

std::string format_endpoint(const Endpoint& endpoint) {
  std::array<char, INET6_ADDRSTRLEN> host{};
  const std::string port = ":" + std::to_string(endpoint.port);
  if (is_ipv4(endpoint)) {
    inet_ntop(AF_INET, &endpoint.address[kIpv4Prefix.size()], host.data(), host.size());
    return host.data() + port;
  }
  inet_ntop(AF_INET6, endpoint.address.data(), host.data(), host.size());
  return "[" + std::string(host.data()) + "]" + port;
}

SocketAddress to_socket_address(const Endpoint& endpoint) {
  SocketAddress result;
  if (is_ipv4(endpoint)) {
    sockaddr_in address{.sin_family = AF_INET, .sin_port = htons(endpoint.port)};
    std::memcpy(&address.sin_addr, &endpoint.address[kIpv4Prefix.size()], sizeof(address.sin_addr));
    result.size = sizeof(address);
    std::memcpy(&result.storage, &address, result.size);
  } else {
    sockaddr_in6 address{.sin6_family = AF_INET6, .sin6_port = htons(endpoint.port)};
    std::memcpy(&address.sin6_addr, endpoint.address.data(), endpoint.address.size());
    result.size = sizeof(address);
    std::memcpy(&result.storage, &address, result.size);
  }
  return result;
}

Endpoint to_endpoint(const sockaddr& address) {
  if (address.sa_family == AF_INET) {
    const auto& ipv4 = reinterpret_cast<const sockaddr_in&>(address);
    return make_ipv4_endpoint(ntohl(ipv4.sin_addr.s_addr), ntohs(ipv4.sin_port));
  }
  const auto& ipv6 = reinterpret_cast<const sockaddr_in6&>(address);
  Endpoint endpoint{.port = ntohs(ipv6.sin6_port)};
  std::memcpy(endpoint.address.data(), &ipv6.sin6_addr, endpoint.address.size());
  return endpoint;
}

}  // namespace fleetbrain
