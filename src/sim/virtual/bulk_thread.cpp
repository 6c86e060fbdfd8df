#include "sim/virtual/bulk_thread.h"

#include <algorithm>

namespace fleetbrain::sim {
namespace {

constexpr std::size_t kMaxBacklogPacketCount = (4 << 20) / kMinMtuPacketBytes;
// Of the time to open a packet. A skipped packet is only copied from the socket.
constexpr double kSkipTimeFraction = 0.1;

}  // namespace

void BulkThread::receive_packet(BrainTime now, BrainTime arrival_time, const Endpoint& source,
                                std::string_view packet) {
  if (backlog_.empty() && idle_time_ <= now) {
    process_packet(now, arrival_time, source, packet);
  } else if (backlog_.size() < kMaxBacklogPacketCount) {
    backlog_.push_back({arrival_time, source, std::string(packet)});
  }
}

void BulkThread::handle_timeout(BrainTime now) {
  for (; !backlog_.empty() && idle_time_ <= now; backlog_.pop_front()) {
    const QueuedPacket& packet = backlog_.front();
    process_packet(now, packet.arrival_time, packet.source, packet.bytes);
  }
  receiver_.handle_timeout(backlog_.empty() ? now : backlog_.front().arrival_time);
  deliver_output(now);
}

void BulkThread::process_packet(BrainTime now, BrainTime arrival_time, const Endpoint& source,
                                std::string_view packet) {
  const bool is_skipped =
      receiver_.receive_packet(arrival_time, source, packet) == PacketOutcome::kSkipped;
  const double size_mib = static_cast<double>(packet.size()) / (1 << 20);
  const Duration busy_time =
      scale_duration(time_per_mib_, size_mib * (is_skipped ? kSkipTimeFraction : 1));
  receiver_.record_busy_time(busy_time);
  idle_time_ = std::max(idle_time_, arrival_time) + busy_time;
  deliver_output(now);
}

void BulkThread::deliver_output(BrainTime now) {
  if (receiver_.has_output()) {
    core_.handle_bulk_output(now, /*receiver_index=*/0, receiver_);
  }
}

}  // namespace fleetbrain::sim
