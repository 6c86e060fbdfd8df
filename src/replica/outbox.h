#pragma once

#include <map>

#include "replica/ledger_environment.h"

namespace fleetbrain {

inline constexpr std::uint32_t kPeerFormatVersion = 1;

// Collects items into one PeerMessage for each receiver.
class Outbox {
 public:
  explicit Outbox(LedgerEnvironment& environment) : environment_(environment) {}

  // Fill the returned item before the next call.
  proto::PeerItem& add_item(BrainId receiver_id, SiteId site_id);
  void send_messages();
  [[nodiscard]] bool is_empty() const { return batches_.empty(); }

 private:
  struct Batch {
    proto::PeerMessage message;
    std::size_t byte_count = 0;  // Of all items but the last.
  };

  LedgerEnvironment& environment_;
  std::map<BrainId, Batch> batches_;
};

}  // namespace fleetbrain
