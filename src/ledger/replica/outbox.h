#pragma once

#include <map>

#include "ledger/replica/ledger_environment.h"
#include "ledger/replica/ledger_options.h"

namespace fleetbrain {

inline constexpr std::uint32_t kPeerFormatVersion = 1;

// Collects items into one PeerMessage for each receiver.
class Outbox {
 public:
  // Every message advertises options.max_ledger_version.
  Outbox(LedgerEnvironment& environment, const LedgerOptions& options)
      : environment_(environment), options_(options) {}

  // Fill the returned item before the next call.
  proto::PeerItem& add_item(BrainId receiver_id, SiteId site_id);
  void send_messages();
  // Sends PeerMessage.awaited_message_bytes at once.
  void send_transit_report(BrainId receiver_id, std::uint32_t byte_count);
  [[nodiscard]] bool is_empty() const { return batches_.empty(); }

 private:
  struct Batch {
    proto::PeerMessage message;
    std::size_t byte_count = 0;  // Until it is sent, without the last item.
  };

  [[nodiscard]] proto::PeerMessage make_message() const;
  void send_batch(BrainId receiver_id, Batch batch);

  LedgerEnvironment& environment_;
  LedgerOptions options_;
  std::map<BrainId, Batch> batches_;
};

}  // namespace fleetbrain
