#pragma once

#include <map>

#include "ledger/replica/ledger_environment.h"

namespace fleetbrain {

inline constexpr std::uint32_t kPeerFormatVersion = 1;

// Collects items into one PeerMessage for each receiver.
class Outbox {
 public:
  // Every message advertises `max_ledger_version`.
  Outbox(LedgerEnvironment& environment, std::uint32_t max_ledger_version)
      : environment_(environment), max_ledger_version_(max_ledger_version) {}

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
  std::uint32_t max_ledger_version_;
  std::map<BrainId, Batch> batches_;
};

}  // namespace fleetbrain
