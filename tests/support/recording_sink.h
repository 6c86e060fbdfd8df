#pragma once

#include <string>
#include <vector>

#include "protocol/datagram.h"

namespace fleetbrain {

struct RecordedDatagram {
  Endpoint destination;
  std::string packet;
};

// Keeps every datagram that is sent to it.
struct RecordingSink : DatagramSink {
  void send_datagram(const Endpoint& destination, std::string_view packet) override {
    datagrams.push_back({destination, std::string(packet)});
  }

  std::vector<RecordedDatagram> datagrams;
};

}  // namespace fleetbrain
