#include "server/socket_driver.h"

#include <algorithm>

namespace fleetbrain {
namespace {

// While a message is incomplete, its packets are collected for this long for each wake-up.
constexpr Duration kMaxBulkReadInterval = 2ms;
// 10 Gbit/s. The kernel charges a socket's buffer about twice a packet's size.
constexpr double kMaxBufferFillBytesPerSecond = 2 * 1.25e9;
// Ends a read, so that a flood of packets cannot starve replies and timeouts.
constexpr Duration kMaxReadDuration = 10ms;
// Of one read at a high rate. It bounds the wait of other threads for the core.
constexpr std::size_t kMaxHighRatePacketCount = 256;
// For each shard and ReadPacer::kHighRateInterval. Robots that get no chunk probe several times for
// each request. The second quota takes about 4% of the CPU time.
constexpr std::size_t kUrgentQuota = 64;
constexpr std::size_t kUrgentQuotaAtLimit = 16;
// After EAGAIN. A default send buffer drains in 2 ms at 1 Gbit/s.
constexpr Duration kSendRetryInterval = 1ms;

}  // namespace

SocketDriver::SocketDriver(std::unique_ptr<DatagramSocket> socket, ShardTable& shards,
                           std::function<void(std::size_t shard_index)> wake_owner)
    : shards_(shards),
      wake_owner_(std::move(wake_owner)),
      socket_(std::move(socket)),
      pacer_(std::min(kMaxBulkReadInterval, from_seconds(socket_->get_receive_buffer_bytes() /
                                                         kMaxBufferFillBytesPerSecond))) {
  update_polling();
}

void SocketDriver::wake_thread() {
  if (!is_woken_.exchange(true)) {
    waiter_.wake_thread();
  }
}

void SocketDriver::wait_for_work() {
  is_readable_ = waiter_.wait_for_event();
  is_woken_ = false;
}

bool SocketDriver::serve_socket(Inbox& inbox) {
  const std::lock_guard lock(mutex_);
  const BrainTime start_time = read_brain_clock();
  send_messages(start_time);
  const bool should_read = is_readable_ || start_time >= waiter_.get_deadline();
  if (should_read) {
    socket_->flush_batch();
    read_packets(read_brain_clock(), inbox);
  }
  finish_work(start_time);
  return should_read && !socket_->was_emptied();
}

void SocketDriver::queue_message(const OutgoingMessage& message) {
  const std::lock_guard lock(queue_mutex_);
  queue_.bytes += message.bytes;
  queue_.messages.emplace_back(message, message.bytes.size());
  queued_count_.store(queue_.messages.size(), std::memory_order_release);
}

void SocketDriver::flush_messages(std::size_t max_count) {
  const std::size_t count = queued_count_;
  if (count == 0) {
    return;
  }
  std::unique_lock lock(mutex_, std::defer_lock);
  if (count > max_count || !lock.try_lock()) {
    return wake_thread();
  }
  const BrainTime start_time = read_brain_clock();
  send_messages(start_time);
  finish_work(start_time);
}

bool SocketDriver::allow_deferral(bool is_allowed) {
  const std::lock_guard lock(polling_mutex_);
  is_deferral_allowed_ = is_allowed;
  update_polling();
  return is_deferring_;
}

void SocketDriver::read_deferred_packets(Inbox& inbox) {
  if (is_deferring_) {
    const std::lock_guard lock(mutex_);
    const BrainTime start_time = read_brain_clock();
    read_packets(start_time, inbox);
    finish_work(start_time);
  }
}

void SocketDriver::record_busy_time(Duration duration) {
  busy_time_ns_ += std::min(duration, PacketCapacityMeter::kMaxBusyInterval).count();
}

void SocketDriver::access_shard(std::size_t index, const auto& function) {
  if (shards_.get_shard(index).access_shard(*socket_, function) && !own_shards_.load()[index]) {
    wake_owner_(index);
  }
}

void SocketDriver::send_messages(BrainTime now) {
  if (queued_count_ == 0) {
    return;
  }
  {
    const std::lock_guard lock(queue_mutex_);
    std::swap(queue_, sent_queue_);
    queued_count_ = 0;
  }
  ShardSet indices;
  std::string_view bytes = sent_queue_.bytes;
  for (auto& [message, byte_count] : sent_queue_.messages) {
    message.bytes = bytes.substr(0, byte_count);
    bytes.remove_prefix(byte_count);
    indices.set(shards_.find_shard_index(message.robot_key));
  }
  for (std::size_t index = 0; index < indices.size(); ++index) {
    if (!indices[index]) {
      continue;
    }
    access_shard(index, [&](PacketShard& shard) {
      for (const auto& [message, byte_count] : sent_queue_.messages) {
        if (shards_.find_shard_index(message.robot_key) == index) {
          shard.send_message(now, message);
        }
      }
    });
  }
  sent_queue_.messages.clear();
  sent_queue_.bytes.clear();
}

void SocketDriver::read_packets(BrainTime start_time, Inbox& inbox) {
  const bool is_rate_high = pacer_.is_rate_high(start_time);
  const std::shared_ptr<const ShardSettings> settings = shards_.get_settings();
  std::size_t packet_limit = is_rate_high ? kMaxHighRatePacketCount : SIZE_MAX;
  if (is_urgent_ && is_rate_high) {
    packet_limit = (settings->is_at_packet_limit ? kUrgentQuotaAtLimit : kUrgentQuota) *
                   shards_.get_shard_count();
  }
  ReadResult result;
  // A batch of bulk packets can take milliseconds, and its messages must not wait for another.
  do {
    receive_batch(std::min(packet_limit - result.small_packet_count, DatagramSocket::kBatchSize),
                  is_rate_high && !is_urgent_, *settings, inbox, result);
  } while (!socket_->was_emptied() && !result.has_bulk_packet &&
           result.small_packet_count < packet_limit &&
           read_brain_clock() < start_time + kMaxReadDuration);
  result.has_backlog = !socket_->was_emptied() && !(is_urgent_ && is_rate_high);
  const ShardSet own_shards = own_shards_;
  for (std::size_t index = 0; index < own_shards.size(); ++index) {
    // Without a deadline, a shard has nothing to do.
    if (own_shards[index] && shards_.get_shard(index).get_deadline() != BrainTime::max()) {
      access_shard(index, [&](PacketShard& shard) {
        shard.handle_timeout(read_time_, inbox);
        result.has_partial_message |= result.has_bulk_packet && shard.has_transfer();
      });
    }
  }
  discarded_count_ += result.expired_count;
  expired_count_ += result.expired_count;
  pacer_.record_read(start_time, result);
}

void SocketDriver::receive_batch(std::size_t max_count, bool has_age_limit,
                                 const ShardSettings& settings, Inbox& inbox, ReadResult& result) {
  const BrainTime start_time = read_brain_clock();
  const std::span<const ReceivedDatagram> datagrams = socket_->receive_batch(max_count);
  const BrainTime now = read_brain_clock();
  read_time_ = socket_->was_emptied() ? start_time : datagrams.back().arrival_time;
  std::array<std::int64_t, ShardTable::kMaxShardCount> bulk_counts{};
  for (const ReceivedDatagram& datagram : datagrams) {
    const std::size_t index = shards_.find_shard_index(read_robot_key(datagram.packet));
    if (is_bulk_packet(datagram.packet)) {
      ++bulk_counts[index];
    } else if (has_age_limit && now - datagram.arrival_time > ReadPacer::kHighRateAgeLimit) {
      ++result.expired_count;
      continue;
    } else {
      ++result.small_packet_count;
    }
    shard_datagrams_[index].push_back(&datagram);
  }
  std::uint64_t skipped_count = 0;
  // The time of the system call is divided evenly among the packets.
  const Duration packet_time =
      (now - start_time) / std::max<std::int64_t>(std::ssize(datagrams), 1);
  for (std::size_t index = 0; index < shard_datagrams_.size(); ++index) {
    std::vector<const ReceivedDatagram*>& own_datagrams = shard_datagrams_[index];
    if (own_datagrams.empty()) {
      continue;
    }
    access_shard(index, [&](PacketShard& shard) {
      const std::int64_t bulk_count = bulk_counts[index];
      const BrainTime shard_start_time = bulk_count > 0 ? read_brain_clock() : now;
      for (const ReceivedDatagram* datagram : own_datagrams) {
        shard.prefetch_channel(read_robot_key(datagram->packet));
      }
      for (const ReceivedDatagram* datagram : own_datagrams) {
        const PacketOutcome outcome = shard.receive_packet(now, *datagram, settings, inbox);
        if (outcome == PacketOutcome::kSkipped && !is_bulk_packet(datagram->packet)) {
          ++skipped_count;
        }
      }
      if (bulk_count > 0) {
        result.has_bulk_packet = true;
        shard.record_bulk_time(bulk_count * (packet_time + (read_brain_clock() - shard_start_time) /
                                                               std::ssize(own_datagrams)));
      }
    });
    own_datagrams.clear();
  }
  discarded_count_ += skipped_count;
}

void SocketDriver::finish_work(BrainTime start_time) {
  socket_->flush_batch();
  const BrainTime now = read_brain_clock();
  record_busy_time(now - start_time);
  const std::optional<BrainTime> read_time = pacer_.get_next_read_time(now);
  BrainTime deadline =
      std::min(read_time.value_or(BrainTime::max()),
               socket_->is_blocked() ? now + kSendRetryInterval : BrainTime::max());
  const ShardSet own_shards = own_shards_;
  for (std::size_t index = 0; index < own_shards.size(); ++index) {
    if (own_shards[index]) {
      deadline = std::min(deadline, shards_.get_shard(index).get_deadline());
    }
  }
  waiter_.set_deadline(now, deadline);
  const std::lock_guard lock(polling_mutex_);
  is_paced_ = read_time.has_value();
  is_deferrable_ = pacer_.is_deferrable(now);
  update_polling();
}

// A socket in an epoll set runs a callback for each packet, sent or received, even with no events.
void SocketDriver::update_polling() {
  is_deferring_ = is_deferral_allowed_ && is_deferrable_;
  if (const bool is_polling = !is_paced_ && !is_deferring_;
      is_polling != std::exchange(is_polling_, is_polling)) {
    waiter_.set_polling(socket_->get_descriptor(), is_polling);
  }
}

}  // namespace fleetbrain
