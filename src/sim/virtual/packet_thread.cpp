#include "sim/virtual/packet_thread.h"

#include <algorithm>

namespace fleetbrain::sim {
namespace {

constexpr std::size_t kMaxBacklogPacketCount = (4 << 20) / kMinMtuPacketBytes;
// Of the time to open a packet. A skipped packet is only copied from the socket.
constexpr double kSkipTimeFraction = 0.1;

}  // namespace

void PacketThread::receive_packet(BrainTime now, const ReceivedDatagram& datagram) {
  // Urgent packets have a socket and a thread of their own.
  if ((backlog_.empty() && idle_time_ <= now) || datagram.packet.size() < kMinDeferrableBytes) {
    process_packet(now, datagram);
  } else if (backlog_.size() < kMaxBacklogPacketCount) {
    backlog_.push_back({datagram.arrival_time, datagram.source, std::string(datagram.packet)});
  }
}

void PacketThread::handle_timeout(BrainTime now) {
  for (; !backlog_.empty() && idle_time_ <= now; backlog_.pop_front()) {
    const QueuedPacket& packet = backlog_.front();
    process_packet(now, {packet.arrival_time, packet.source, packet.bytes});
  }
  core_.handle_shard_timeout(now, backlog_.empty() ? now : backlog_.front().arrival_time, shard_);
}

void PacketThread::process_packet(BrainTime now, const ReceivedDatagram& datagram) {
  const bool is_skipped = core_.handle_datagram(now, datagram, shard_) == PacketOutcome::kSkipped;
  if (is_bulk_packet(datagram.packet)) {
    const double size_mib = static_cast<double>(datagram.packet.size()) / (1 << 20);
    const Duration busy_time =
        scale_duration(time_per_mib_, size_mib * (is_skipped ? kSkipTimeFraction : 1));
    shard_.record_bulk_time(busy_time);
    idle_time_ = std::max(idle_time_, datagram.arrival_time) + busy_time;
  }
}

}  // namespace fleetbrain::sim
