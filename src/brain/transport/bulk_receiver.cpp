#include "brain/transport/bulk_receiver.h"

#include <algorithm>

#include "brain/transport/request_prefix.h"
#include "support/common/bytes.h"

namespace fleetbrain {
namespace {

// Far beyond the lifetime of any message.
constexpr Duration kSenderLifetime = 10s;

}  // namespace

PacketOutcome BulkReceiver::receive_packet(BrainTime arrival_time, const Endpoint& source,
                                           std::string_view packet) {
  current_identity_ = read_packet_identity(packet);
  current_key_ = make_robot_key(current_identity_.site_id, current_identity_.robot_id);
  PacketOutcome outcome = PacketOutcome::kSkipped;
  has_dropped_request_ = false;
  if (!is_skippable(packet)) {
    const std::uint64_t rejected_count = channels_.get_rejected_packet_count();
    if (channels_.receive_packet(arrival_time, source, packet, current_message_, this) != nullptr ||
        has_dropped_request_) {
      messages_.push_back({arrival_time, source, current_identity_,
                           negotiate_packet_version(packet), std::move(current_message_),
                           has_dropped_request_});
    }
    outcome = channels_.get_rejected_packet_count() == rejected_count ? PacketOutcome::kOpened
                                                                      : PacketOutcome::kRejected;
  }
  // The first fragment of a dropped request is overhead, not throughput.
  admission_.record_packet(arrival_time, packet.size(),
                           has_dropped_request_ ? PacketOutcome::kSkipped : outcome);
  return outcome;
}

bool BulkReceiver::is_skippable(std::string_view packet) {
  const auto entry = senders_.find(current_key_);
  if (entry == senders_.end() || entry->second.drop_count == 0) {
    return false;
  }
  const Sender& sender = entry->second;
  PacketBuffer buffer;
  std::string_view frame = sender.cipher->peek_packet(packet, buffer).value_or("");
  std::uint8_t type = 0;
  if (!consume_fields(frame, type) || FrameType{type} != FrameType::kFragment) {
    return false;
  }
  const std::optional<Fragment> fragment = decode_fragment(frame);
  return fragment && fragment->index != 0 && fragment->message_id == sender.decisions[0].message_id;
}

bool BulkReceiver::admit_fragment(Duration now, const Fragment& fragment) {
  Sender& sender = senders_[current_key_];
  auto* decision = std::ranges::find(sender.decisions, fragment.message_id, &Decision::message_id);
  if (decision == sender.decisions.end()) {
    const bool is_admitted = admission_.admit_message(
        BrainTime{now}, fragment.layout.get_sealed_bytes(), sender.drop_count,
        sender.is_shed ? std::optional(sender.last_admission_time) : std::nullopt);
    sender.last_admission_time = is_admitted ? BrainTime{now} : sender.last_admission_time;
    sender.drop_count = is_admitted ? 0 : sender.drop_count + 1;
    sender.last_decision_time = BrainTime{now};
    std::shift_right(sender.decisions.begin(), sender.decisions.end(), 1);
    decision = sender.decisions.begin();
    *decision = {fragment.message_id, is_admitted};
    if (sender.drop_count == 1) {
      sender.cipher = std::make_unique<PacketCipher>(
          ChannelRole::kBrain, current_identity_,
          derive_robot_key(cluster_secrets_.select_secret(current_identity_), current_identity_));
    }
  }
  if (!decision->is_admitted && fragment.index == 0) {
    current_message_.Clear();
    has_dropped_request_ =
        parse_request_prefix(fragment.payload, *current_message_.mutable_chunk_request());
  }
  return decision->is_admitted;
}

void BulkReceiver::handle_timeout(BrainTime now) {
  channels_.handle_timeout(now);
  if (now >= admission_.get_window_end_time()) {
    admission_.finish_window(now);
    has_new_load_ = true;
  }
  if (now >= next_sweep_time_) {
    next_sweep_time_ = now + kSenderLifetime;
    channels_.erase_idle_channels(now, [](RobotKey /*key*/) { return true; });
    erase_if(senders_, [&](const auto& entry) {
      return now - entry.second.last_decision_time > kSenderLifetime;
    });
  }
}

BrainTime BulkReceiver::get_next_deadline() const {
  return std::min(channels_.get_next_deadline(), admission_.get_window_end_time());
}

}  // namespace fleetbrain
