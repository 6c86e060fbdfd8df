#include "sim/real/loopback_ports.h"

#include <fmt/format.h>

#include <fstream>

#include "protocol/keys.h"
#include "support/common/file.h"

namespace fleetbrain::sim {
namespace {

constexpr PortRange kUnprivilegedRange{1024, 65536};
constexpr PortRange kDefaultEphemeralRange{32768, 61000};

PortRange read_ephemeral_range() {
  std::uint32_t first_port = 0;
  std::uint32_t last_port = 0;
  std::ifstream file("/proc/sys/net/ipv4/ip_local_port_range");
  return file >> first_port >> last_port ? PortRange{first_port, last_port + 1}
                                         : kDefaultEphemeralRange;
}

bool can_bind(const Endpoint& endpoint, int type) {
  const SocketAddress address = to_socket_address(endpoint);
  const FileDescriptor descriptor(socket(address.storage.ss_family, type | SOCK_CLOEXEC, 0));
  return descriptor && bind(descriptor.get(), address.get_pointer(), address.size) == 0;
}

}  // namespace

PortRange select_listening_range(PortRange ephemeral_range, std::uint32_t port_count) {
  const PortRange lower{kUnprivilegedRange.begin, ephemeral_range.begin};
  const PortRange upper{ephemeral_range.end, kUnprivilegedRange.end};
  const PortRange larger = lower.get_size() >= upper.get_size() ? lower : upper;
  return larger.get_size() >= port_count ? larger : kUnprivilegedRange;
}

Result<Endpoint> choose_loopback_ports(std::uint32_t port_count) {
  constexpr int kMaxAttemptCount = 50;
  const PortRange range = select_listening_range(read_ephemeral_range(), port_count);
  SecureRandom random(generate_secret_key());
  for (int attempt = 0; attempt < kMaxAttemptCount && port_count <= range.get_size(); ++attempt) {
    const auto network = static_cast<std::uint32_t>(0x7f0100 + random.draw_integer() % 0xfe00);
    const auto port = range.begin + random.draw_integer() % (range.get_size() - port_count + 1);
    const Endpoint first = make_ipv4_endpoint(network << 8 | 1, static_cast<std::uint16_t>(port));
    std::uint32_t free_count = 0;
    while (free_count < port_count && can_bind(add_to_port(first, free_count), SOCK_STREAM) &&
           can_bind(add_to_port(first, free_count), SOCK_DGRAM)) {
      ++free_count;
    }
    if (free_count == port_count) {
      return first;
    }
  }
  return Error{fmt::format("found no {} consecutive free ports from {} to {} on a loopback address",
                           port_count, range.begin, range.end - 1)};
}

Endpoint add_to_port(Endpoint endpoint, std::uint32_t offset) {
  endpoint.port = static_cast<std::uint16_t>(endpoint.port + offset);
  return endpoint;
}

}  // namespace fleetbrain::sim
