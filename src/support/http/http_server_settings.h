#pragma once

#include <cstddef>

#include "fleetbrain/time.h"

namespace fleetbrain {

struct HttpServerSettings {
  std::size_t max_connections = 4096;
  // For the TLS handshake, for a request from its first byte, and for writing a response.
  Duration request_timeout = 10s;
  Duration idle_timeout = 120s;
};

}  // namespace fleetbrain
