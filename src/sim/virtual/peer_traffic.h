#pragma once

#include <fmt/format.h>

#include <set>
#include <string>
#include <utility>

#include "config/brain_directory.h"
#include "proto/peer.pb.h"

namespace fleetbrain::sim {

// What one machine sends to other brains, for the trace. benchmarks/peer_traffic.py reads it.
class PeerTraffic {
 public:
  // A site's directory holds the brains that have reported within this time.
  static constexpr Duration kInterval = BrainDirectory::kEntryLifetime;

  void record_message(const proto::PeerMessage& message) {
    ++message_count_;
    for (const proto::PeerItem& item : message.items()) {
      if (item.forwarded_request().request().has_load_report()) {
        reported_sites_.insert(item.site_id());
      }
    }
  }

  // Call it once in each kInterval.
  std::string take_summary() {
    return fmt::format("peer_messages_hz={:.1f} reports_to={}",
                       std::exchange(message_count_, 0) / to_seconds(kInterval),
                       fmt::join(std::exchange(reported_sites_, {}), ","));
  }

 private:
  std::uint32_t message_count_ = 0;
  std::set<std::uint32_t> reported_sites_;
};

}  // namespace fleetbrain::sim
