#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <utility>
#include <vector>

#include "brain/transport/bulk_admission.h"
#include "brain/transport/channel_table.h"

namespace fleetbrain {

// An authentic message.
struct BulkMessage {
  BrainTime arrival_time;
  Endpoint source;
  RobotIdentity identity;
  PacketVersion version;  // Negotiated with the robot.
  proto::UplinkMessage message;
  // The message was dropped at the packet limit. It is a chunk request with only the fields of its
  // first fragment, which suffice to refuse it.
  bool is_dropped = false;
};

// Opens, reassembles and parses the bulk packets (is_bulk_packet) of a subset of a brain's robots.
// It shares no state with the BrainCore, so each receiver can have a thread. In overload it drops
// whole messages. Performs no I/O and reads no clock; not thread-safe.
//
// Its clock is the arrival time up to which packets have been read, so that a backlog in the socket
// is not taken for lost fragments.
class BulkReceiver final : private FragmentFilter {
 public:
  // `sink` gets the resend requests, and must outlive the receiver.
  BulkReceiver(const ClusterSecrets& cluster_secrets, const SecretKey& random_seed,
               DatagramSink& sink)
      : cluster_secrets_(cluster_secrets), channels_(cluster_secrets, random_seed, sink) {}

  // Requires is_bulk_packet(packet).
  PacketOutcome receive_packet(BrainTime arrival_time, const Endpoint& source,
                               std::string_view packet);
  void record_busy_time(Duration duration) { admission_.record_busy_time(duration); }
  void handle_timeout(BrainTime now);
  [[nodiscard]] BrainTime get_next_deadline() const;
  [[nodiscard]] bool has_partial_message() const { return channels_.has_transfer(); }

  // While it is true, call BrainCore::handle_bulk_output, which uses the functions below.
  [[nodiscard]] bool has_output() const { return !messages_.empty() || has_new_load_; }
  std::vector<BulkMessage>& get_messages() { return messages_; }
  // Returns whether the load has been measured again since the last call.
  bool take_load_update() { return std::exchange(has_new_load_, false); }
  [[nodiscard]] const BulkLoad& get_load() const { return admission_.get_load(); }
  void copy_revocations(const ChannelTable& channels) { channels_.copy_revocations(channels); }
  // Whether the scheduler refuses the robot's requests.
  void set_shed(RobotKey key, bool is_shed) { senders_[key].is_shed = is_shed; }

 private:
  struct Decision {
    std::uint64_t message_id = 0;
    bool is_admitted = true;
  };
  struct Sender {
    std::array<Decision, 4> decisions;  // Newest first. A sender has at most 4 transfers.
    int drop_count = 0;                 // In a row.
    BrainTime last_decision_time;
    BrainTime last_admission_time = BrainTime::min();
    bool is_shed = false;
    std::unique_ptr<PacketCipher> cipher;  // For is_skippable; exists if drop_count > 0.
  };

  bool admit_fragment(Duration now, const Fragment& fragment) override;
  // Whether the packet is a fragment, other than the first, of a dropped message.
  bool is_skippable(std::string_view packet);

  ClusterSecrets cluster_secrets_;
  ChannelTable channels_;
  BulkAdmission admission_;
  boost::unordered_flat_map<RobotKey, Sender> senders_;
  // Of the packet in receive_packet.
  RobotIdentity current_identity_;
  RobotKey current_key_ = 0;
  proto::UplinkMessage current_message_;
  bool has_dropped_request_ = false;  // In current_message_.
  std::vector<BulkMessage> messages_;
  bool has_new_load_ = false;
  BrainTime next_sweep_time_ = BrainTime::min();
};

}  // namespace fleetbrain
