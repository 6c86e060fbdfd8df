#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>

#include "brain/transport/bulk_admission.h"
#include "brain/transport/channel_table.h"
#include "brain/transport/inbox.h"
#include "brain/transport/shard_settings.h"

namespace fleetbrain {

// Resend requests, and most probes and boot requests, are smaller. A driver reads those first.
inline constexpr std::uint32_t kMinDeferrableBytes = kPacketOverheadBytes + 32;

// Unauthenticated, and 0 for a packet without a valid header.
inline RobotKey read_robot_key(std::string_view packet) {
  const RobotIdentity identity =
      has_valid_header(packet) ? read_packet_identity(packet) : RobotIdentity{};
  return make_robot_key(identity.site_id, identity.robot_id);
}

// All packets of a subset of a brain's robots: it opens, reassembles and parses theirs, and
// fragments and seals the brain's. It shares no state with the BrainCore or with other shards, so
// they can run in parallel. In overload it drops whole bulk messages. Performs no I/O and reads no
// clock; not thread-safe.
class PacketShard final : private FragmentFilter {
 public:
  // `sink` must outlive the shard. `index` identifies it to the BrainCore.
  PacketShard(const ClusterSecrets& cluster_secrets, const SecretKey& random_seed,
              DatagramSink& sink, std::size_t index = 0)
      : index_(index),
        cluster_secrets_(cluster_secrets),
        channels_(cluster_secrets, random_seed, sink) {}

  // Adds the message that the packet completes to `inbox`.
  PacketOutcome receive_packet(BrainTime now, const ReceivedDatagram& datagram,
                               const ShardSettings& settings, Inbox& inbox);
  // Starts to load the robot's keys into the CPU's cache, and changes nothing. Call it for a group
  // of packets before receiving them, so that their cache misses overlap.
  void prefetch_channel(RobotKey key) const { channels_.prefetch_channel(key); }
  // The time that it took to read and handle bulk packets (is_bulk_packet).
  void record_bulk_time(Duration duration) { admission_.record_busy_time(duration); }
  void send_message(BrainTime now, const OutgoingMessage& message) {
    channels_.send_message(now, message);
  }

  // `read_time` is the arrival time up to which packets have been read, so that a backlog in the
  // socket is not taken for lost fragments. It can add a new BulkLoad to `inbox`.
  void handle_timeout(BrainTime read_time, Inbox& inbox);
  [[nodiscard]] BrainTime get_next_deadline() const;
  // Whether a fragmented message is in progress.
  [[nodiscard]] bool has_transfer() const { return channels_.has_transfer(); }
  [[nodiscard]] const BulkLoad& get_bulk_load() const { return admission_.get_load(); }

 private:
  struct Decision {
    std::uint64_t message_id = 0;
    bool is_admitted = true;
  };
  // Of bulk messages.
  struct Sender {
    std::array<Decision, 4> decisions;  // Newest first. A sender has at most 4 transfers.
    int drop_count = 0;                 // In a row.
    BrainTime last_decision_time;
    BrainTime last_admission_time = BrainTime::min();
    std::unique_ptr<PacketCipher> cipher;  // For is_skippable; exists if drop_count > 0.
  };

  PacketOutcome open_packet(const ReceivedDatagram& datagram, Inbox& inbox);
  bool admit_fragment(Duration now, const Fragment& fragment) override;
  // Whether the packet is a fragment, other than the first, of a dropped message.
  bool is_skippable(std::string_view packet);
  void erase_idle_robots(BrainTime now);

  std::size_t index_;
  ClusterSecrets cluster_secrets_;
  ChannelTable channels_;
  BulkAdmission admission_;
  boost::unordered_flat_map<RobotKey, Sender> senders_;
  ReceivedMessage* current_ = nullptr;  // Of the packet in receive_packet.
  BrainTime next_sweep_time_ = BrainTime::min();
};

}  // namespace fleetbrain
