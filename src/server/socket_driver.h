#pragma once

#include <atomic>
#include <bitset>
#include <functional>
#include <mutex>
#include <string>
#include <vector>

#include "brain/transport/packet_capacity_meter.h"
#include "brain/transport/read_pacer.h"
#include "server/shard_table.h"
#include "support/net/datagram_socket.h"
#include "support/net/event_waiter.h"

namespace fleetbrain {

using ShardSet = std::bitset<ShardTable::kMaxShardCount>;

// One of a brain's sockets: it passes the packets that it reads to their shards, has the shards
// seal the messages that it sends, and runs the timeouts of its own shards. One thread calls
// wait_for_work and serve_socket in turn. All other methods are thread-safe.
class SocketDriver {
 public:
  // `wake_owner` is called when this driver has made the deadline of another's shard earlier.
  SocketDriver(std::unique_ptr<DatagramSocket> socket, ShardTable& shards,
               std::function<void(std::size_t shard_index)> wake_owner);

  [[nodiscard]] DatagramSocket& get_socket() { return *socket_; }
  // It takes effect after the next wake-up.
  void set_own_shards(ShardSet shards) { own_shards_ = shards; }
  // Call it before any other method. The socket gets only probes and resend requests. At a high
  // rate it reads only a quota of them, and leaves the excess for the kernel to drop.
  void mark_urgent() { is_urgent_ = true; }
  void wake_thread();

  void wait_for_work();
  // Sends the queued messages, and reads if that is due. Returns whether a backlog remains.
  bool serve_socket(Inbox& inbox);

  void queue_message(const OutgoingMessage& message);
  // Sends the queued messages on the calling thread, unless there are more than `max_count` or the
  // socket is in use. Then it wakes the driver's thread.
  void flush_messages(std::size_t max_count);

  // While deferral is allowed and the traffic is light, no packet wakes the driver's thread.
  // Returns whether that is the case. The caller must then call read_deferred_packets regularly.
  bool allow_deferral(bool is_allowed);
  // Does nothing unless reads are deferred.
  void read_deferred_packets(Inbox& inbox);

  // The total time in which any thread has used the socket or has handled its messages.
  [[nodiscard]] Duration get_busy_time() const { return Duration{busy_time_ns_}; }
  void record_busy_time(Duration duration);
  void add_discard_counts(PacketCounts& counts) const {
    counts.discarded_count += discarded_count_;
    counts.expired_count += expired_count_;
  }

 private:
  struct MessageQueue {
    // Each with the size of its part of `bytes`. OutgoingMessage::bytes is not valid.
    std::vector<std::pair<OutgoingMessage, std::size_t>> messages;
    std::string bytes;
  };

  // These require `mutex_`.
  void send_messages(BrainTime now);
  void read_packets(BrainTime start_time, Inbox& inbox);
  void receive_batch(std::size_t max_count, bool has_age_limit, const ShardSettings& settings,
                     Inbox& inbox, ReadResult& result);
  void access_shard(std::size_t index, const auto& function);
  // Sends the sealed packets, and decides what wakes the thread next.
  void finish_work(BrainTime start_time);
  // Requires `polling_mutex_`.
  void update_polling();

  ShardTable& shards_;
  std::function<void(std::size_t)> wake_owner_;
  std::atomic<ShardSet> own_shards_{ShardSet{}};
  bool is_urgent_ = false;
  std::atomic<std::uint64_t> discarded_count_ = 0;
  std::atomic<std::uint64_t> expired_count_ = 0;
  std::atomic<std::int64_t> busy_time_ns_ = 0;
  std::atomic<bool> is_woken_ = false;
  bool is_readable_ = false;  // Only the driver's thread uses it.

  std::mutex mutex_;  // Precedes a shard's mutex, and the two below.
  std::unique_ptr<DatagramSocket> socket_;
  ReadPacer pacer_;
  EventWaiter waiter_;
  BrainTime read_time_;  // The arrival time up to which packets have been read.
  MessageQueue sent_queue_;
  std::array<std::vector<const ReceivedDatagram*>, ShardTable::kMaxShardCount> shard_datagrams_;

  std::mutex queue_mutex_;
  MessageQueue queue_;
  std::atomic<std::size_t> queued_count_ = 0;

  std::mutex polling_mutex_;
  bool is_paced_ = false;
  bool is_deferrable_ = true;
  bool is_deferral_allowed_ = false;
  bool is_polling_ = false;
  std::atomic<bool> is_deferring_ = false;
};

}  // namespace fleetbrain
