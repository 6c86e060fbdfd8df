#include "brain/transport/bulk_receiver.h"

#include <algorithm>

namespace fleetbrain {
namespace {

// The message id is encrypted. After a fragment of a dropped message, its robot's packets of this
// interval, about one burst, count as that message's and are not opened.
constexpr Duration kSkipInterval = 1ms;
// Far beyond the lifetime of any message.
constexpr Duration kSenderLifetime = 10s;

}  // namespace

PacketOutcome BulkReceiver::receive_packet(BrainTime arrival_time, const Endpoint& source,
                                           std::string_view packet) {
  const RobotIdentity identity = parse_packet_identity(packet).value_or(RobotIdentity{});
  current_key_ = make_robot_key(identity.site_id, identity.robot_id);
  PacketOutcome outcome = PacketOutcome::kSkipped;
  if (const auto sender = senders_.find(current_key_);
      sender == senders_.end() || arrival_time >= sender->second.skip_end_time) {
    const std::uint64_t rejected_count = robots_.get_rejected_packet_count();
    if (robots_.receive_packet(arrival_time, source, packet, current_message_, this) != nullptr) {
      messages_.push_back({arrival_time, source, identity, negotiate_packet_version(packet),
                           std::move(current_message_)});
    }
    outcome = robots_.get_rejected_packet_count() == rejected_count ? PacketOutcome::kOpened
                                                                    : PacketOutcome::kRejected;
  }
  admission_.record_packet(arrival_time, packet.size(), outcome);
  return outcome;
}

bool BulkReceiver::admit_fragment(Duration now, const Fragment& fragment) {
  Sender& sender = senders_[current_key_];
  auto* decision = std::ranges::find(sender.decisions, fragment.message_id, &Decision::message_id);
  if (decision == sender.decisions.end()) {
    const bool is_admitted = admission_.admit_message(
        BrainTime{now}, fragment.layout.get_sealed_bytes(), sender.drop_count);
    sender.drop_count = is_admitted ? 0 : sender.drop_count + 1;
    sender.last_decision_time = BrainTime{now};
    std::shift_right(sender.decisions.begin(), sender.decisions.end(), 1);
    decision = sender.decisions.begin();
    *decision = {fragment.message_id, is_admitted};
  }
  if (!decision->is_admitted) {
    sender.skip_end_time = BrainTime{now} + kSkipInterval;
  }
  return decision->is_admitted;
}

void BulkReceiver::handle_timeout(BrainTime now) {
  robots_.handle_timeout(now);
  if (now >= admission_.get_window_end_time()) {
    admission_.finish_window(now);
    has_new_load_ = true;
  }
  if (now >= next_sweep_time_) {
    next_sweep_time_ = now + kSenderLifetime;
    robots_.erase_idle_robots(now);
    erase_if(senders_, [&](const auto& entry) {
      return now - entry.second.last_decision_time > kSenderLifetime;
    });
  }
}

BrainTime BulkReceiver::get_next_deadline() const {
  return std::min(robots_.get_next_deadline(), admission_.get_window_end_time());
}

}  // namespace fleetbrain
