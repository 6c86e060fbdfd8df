#pragma once

#include <cstdint>

#include "fleetbrain/result.h"
#include "support/common/endpoint.h"

namespace fleetbrain::sim {

// The ports from `begin` up to, and not including, `end`.
struct PortRange {
  std::uint32_t begin = 0;
  std::uint32_t end = 0;

  [[nodiscard]] std::uint32_t get_size() const { return end > begin ? end - begin : 0; }
  bool operator==(const PortRange&) const = default;
};

// Returns the larger unprivileged range outside `ephemeral_range`, where no outgoing connection
// takes the port of a brain that is down. If that has fewer than `port_count` ports, returns all
// unprivileged ports.
PortRange select_listening_range(PortRange ephemeral_range, std::uint32_t port_count);

// Returns the first of `port_count` consecutive free ports on a random loopback address.
Result<Endpoint> choose_loopback_ports(std::uint32_t port_count);

Endpoint add_to_port(Endpoint endpoint, std::uint32_t offset);

}  // namespace fleetbrain::sim
