#include "ledger/replica/outbox.h"

namespace fleetbrain {
namespace {

// A message ends with the item that reaches this size.
constexpr std::size_t kTargetMessageBytes = 256 << 10;

}  // namespace

proto::PeerItem& Outbox::add_item(BrainId receiver_id, SiteId site_id) {
  Batch& batch = batches_[receiver_id];
  if (!batch.message.items().empty()) {
    batch.byte_count += batch.message.items().rbegin()->ByteSizeLong();
    if (batch.byte_count >= kTargetMessageBytes) {
      environment_.send_peer_message(receiver_id, std::exchange(batch, {}).message);
    }
  }
  batch.message.set_format_version(kPeerFormatVersion);
  batch.message.set_max_ledger_version(max_ledger_version_);
  proto::PeerItem& item = *batch.message.add_items();
  item.set_site_id(site_id.value);
  return item;
}

void Outbox::send_messages() {
  for (auto& [receiver_id, batch] : batches_) {
    environment_.send_peer_message(receiver_id, std::move(batch.message));
  }
  batches_.clear();
}

}  // namespace fleetbrain
