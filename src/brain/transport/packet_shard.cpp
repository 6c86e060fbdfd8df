#include "brain/transport/packet_shard.h"

#include <algorithm>

#include "brain/transport/request_prefix.h"
#include "support/common/bytes.h"

namespace fleetbrain {
namespace {

// Far beyond the lifetime of any message.
constexpr Duration kSenderLifetime = 10s;

}  // namespace

PacketOutcome PacketShard::receive_packet(BrainTime now, const ReceivedDatagram& datagram,
                                          const ShardSettings& settings, Inbox& inbox) {
  const std::string_view packet = datagram.packet;
  if (!has_valid_header(packet)) {
    ++inbox.rejected_packet_count;
    if (const auto version = find_unsupported_version(packet)) {
      inbox.version_mismatches = {inbox.version_mismatches.packet_count + 1, *version,
                                  datagram.source};
    }
    return PacketOutcome::kRejected;
  }
  erase_idle_robots(now);
  ReceivedMessage& message = *(current_ = &inbox.prepare_message());
  message.identity = read_packet_identity(packet);
  message.is_bulk = is_bulk_packet(packet);
  message.is_dropped = false;
  PacketOutcome outcome = PacketOutcome::kSkipped;
  if (settings.is_obsolete(message.identity)) {
    outcome = PacketOutcome::kRejected;
  } else if (now - datagram.arrival_time <= settings.max_packet_age &&
             !(message.is_bulk ? is_skippable(packet)
                               : settings.is_at_packet_limit &&
                                     channels_.is_probable_copy(message.get_key(), datagram))) {
    outcome = open_packet(datagram, inbox);
  }
  inbox.rejected_packet_count += outcome == PacketOutcome::kRejected ? 1 : 0;
  if (message.is_bulk) {
    // The first fragment of a dropped request is overhead, not throughput.
    admission_.record_packet(datagram.arrival_time, packet.size(),
                             message.is_dropped ? PacketOutcome::kSkipped : outcome);
  }
  return outcome;
}

PacketOutcome PacketShard::open_packet(const ReceivedDatagram& datagram, Inbox& inbox) {
  ReceivedMessage& message = *current_;
  const auto [status, is_fragmented] = channels_.receive_packet(
      datagram, message.identity, message.message, message.is_bulk ? this : nullptr);
  if (status == Channel::ReceiveStatus::kComplete || message.is_dropped) {
    message.arrival_time = datagram.arrival_time;
    message.source = datagram.source;
    inbox.commit_message(is_fragmented);
  }
  return status == Channel::ReceiveStatus::kRejected ? PacketOutcome::kRejected
                                                     : PacketOutcome::kOpened;
}

bool PacketShard::is_skippable(std::string_view packet) {
  const auto entry = senders_.find(current_->get_key());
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

bool PacketShard::admit_fragment(Duration now, const Fragment& fragment) {
  Sender& sender = senders_[current_->get_key()];
  auto* decision = std::ranges::find(sender.decisions, fragment.message_id, &Decision::message_id);
  if (decision == sender.decisions.end()) {
    const bool is_admitted = admission_.admit_message(
        BrainTime{now}, fragment.layout.get_sealed_bytes(), sender.drop_count,
        channels_.get_verdict(current_->get_key()) == ServiceVerdict::kSuspended
            ? std::optional(sender.last_admission_time)
            : std::nullopt);
    sender.last_admission_time = is_admitted ? BrainTime{now} : sender.last_admission_time;
    sender.drop_count = is_admitted ? 0 : sender.drop_count + 1;
    sender.last_decision_time = BrainTime{now};
    std::shift_right(sender.decisions.begin(), sender.decisions.end(), 1);
    decision = sender.decisions.begin();
    *decision = {fragment.message_id, is_admitted};
    if (sender.drop_count == 1) {
      sender.cipher = std::make_unique<PacketCipher>(
          ChannelRole::kBrain, current_->identity,
          derive_robot_key(cluster_secrets_.select_secret(current_->identity), current_->identity));
    }
  }
  if (!decision->is_admitted && fragment.index == 0) {
    current_->message.Clear();
    current_->is_dropped =
        parse_request_prefix(fragment.payload, *current_->message.mutable_chunk_request());
  }
  return decision->is_admitted;
}

void PacketShard::handle_timeout(BrainTime read_time, Inbox& inbox) {
  channels_.handle_timeout(read_time);
  if (read_time >= admission_.get_window_end_time()) {
    admission_.finish_window(read_time);
    inbox.loads.emplace_back(index_, admission_.get_load());
  }
}

// Only a packet adds an entry, so the tables need no timer.
void PacketShard::erase_idle_robots(BrainTime now) {
  if (now >= next_sweep_time_) {
    next_sweep_time_ = now + kSenderLifetime;
    channels_.erase_idle_channels(now);
    erase_if(senders_, [&](const auto& entry) {
      return now - entry.second.last_decision_time > kSenderLifetime;
    });
  }
}

BrainTime PacketShard::get_next_deadline() const {
  return std::min(channels_.get_next_deadline(), admission_.get_window_end_time());
}

}  // namespace fleetbrain
