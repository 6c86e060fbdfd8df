#pragma once

#include <cstddef>

#include "fleetbrain/time.h"

namespace fleetbrain {

struct HttpRequest;

struct HttpServerSettings {
  std::size_t max_connections = 4096;
  // For the TLS handshake, for a request from its first byte, and for writing a response.
  Duration request_timeout = 10s;
  Duration idle_timeout = 120s;
  // A POST that has waited longer in its socket gets 429. The second limit applies if its client
  // has closed the connection.
  Duration max_write_age = 3s;
  Duration max_closed_write_age = 200ms;
  // Such a POST also gets 429 if it arrives after max_closed_write_age of silence, and its client
  // has closed the connection: the network has delayed an attempt that the client has abandoned.
  bool (*can_undo_write)(const HttpRequest& request) = nullptr;
};

}  // namespace fleetbrain
