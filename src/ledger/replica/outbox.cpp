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
      send_batch(receiver_id, std::exchange(batch, {}));
    }
  }
  if (batch.message.items().empty()) {
    batch.message = make_message();
  }
  proto::PeerItem& item = *batch.message.add_items();
  item.set_site_id(site_id.value);
  return item;
}

void Outbox::send_messages() {
  for (auto& [receiver_id, batch] : batches_) {
    batch.byte_count += batch.message.items().rbegin()->ByteSizeLong();
    send_batch(receiver_id, std::move(batch));
  }
  batches_.clear();
}

void Outbox::send_transit_report(BrainId receiver_id, std::uint32_t byte_count) {
  proto::PeerMessage report = make_message();
  report.set_awaited_message_bytes(byte_count);
  environment_.send_peer_message(receiver_id, std::move(report));
}

proto::PeerMessage Outbox::make_message() const {
  proto::PeerMessage message;
  message.set_format_version(kPeerFormatVersion);
  message.set_max_ledger_version(options_.max_ledger_version);
  return message;
}

void Outbox::send_batch(BrainId receiver_id, Batch batch) {
  if (batch.byte_count > options_.max_unannounced_message_bytes) {
    proto::PeerMessage announcement = make_message();
    announcement.set_next_message_bytes(static_cast<std::uint32_t>(batch.byte_count));
    environment_.send_peer_message(receiver_id, std::move(announcement));
  }
  environment_.send_peer_message(receiver_id, std::move(batch.message));
}

}  // namespace fleetbrain
