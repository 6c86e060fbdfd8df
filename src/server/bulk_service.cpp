#include "server/bulk_service.h"

#include <poll.h>
#include <pthread.h>
#include <sched.h>
#include <sys/eventfd.h>

#include <algorithm>

#include "server/gcrypt_decryptor.h"
#include "support/common/check.h"
#include "support/common/timespec.h"

namespace fleetbrain {
namespace {

constexpr int kMaxShardCount = 8;
// While a message is incomplete, its packets are collected for this long for each wake-up.
constexpr Duration kMaxReadInterval = 2ms;
// 10 Gbit/s. The kernel charges a socket's buffer about twice a packet's size.
constexpr double kMaxBufferFillBytesPerSecond = 2 * 1.25e9;
// Lets a shard measure its new load before its dedicated thread can end.
constexpr Duration kMinDedicatedTime = 250ms;
// The sum over all shards that one thread serves with room for bursts.
constexpr double kMaxSharedUtilization = 0.8;

}  // namespace

std::uint32_t choose_bulk_shard_count() {
  cpu_set_t cores;
  return sched_getaffinity(0, sizeof(cores), &cores) == 0
             ? std::min(CPU_COUNT(&cores), kMaxShardCount)
             : kMaxShardCount;
}

BulkService::BulkService(std::vector<std::unique_ptr<DatagramSocket>> sockets,
                         const SecretKey& cluster_secret, OutputHandler handle_output)
    : handle_output_(std::move(handle_output)),
      read_interval_(
          std::min(kMaxReadInterval, from_seconds(sockets.front()->get_receive_buffer_bytes() /
                                                  kMaxBufferFillBytesPerSecond))),
      wakeup_event_(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)) {
  set_aes_decryptor_factory(&create_gcrypt_decryptor);
  for (std::unique_ptr<DatagramSocket>& socket : sockets) {
    shards_.emplace_back(shards_.size(), std::move(socket), cluster_secret);
  }
  shared_thread_ = std::jthread([this] { run_shared_thread(); });
}

BulkService::~BulkService() {
  is_stopping_ = true;
  eventfd_write(wakeup_event_.get(), 1);
}

Result<> BulkService::set_dscp(int dscp) const {
  for (const Shard& shard : shards_) {
    RETURN_IF_ERROR(set_socket_dscp(shard.socket->get_descriptor(), dscp));
  }
  return {};
}

void BulkService::run_shared_thread() {
  pthread_setname_np(pthread_self(), "bulk");
  std::vector<Shard*> shards;
  Duration drain_time{};  // Of the work since the sockets were last empty.
  while (!is_stopping_) {
    shards.clear();
    double utilization = 0;
    for (Shard& shard : shards_) {
      if (!shard.has_dedicated_thread) {
        shards.push_back(&shard);
        utilization += shard.receiver.get_load().get_utilization();
      }
    }
    const PassResult result = serve_shards(shards, wakeup_event_);
    drain_time += result.work_time;
    // Under a light load, a long pass without a backlog was a preemption.
    if (drain_time > read_interval_ &&
        (result.has_backlog || utilization > kMaxSharedUtilization)) {
      for (Shard* shard : std::span(shards).subspan(1)) {
        shard->has_dedicated_thread = true;
        shard->thread = std::jthread([this, shard] { run_dedicated_thread(*shard); });
      }
    }
    drain_time = result.has_backlog ? drain_time : Duration{};
  }
}

// A receiver with recent packets always has a deadline, so the thread notices is_stopping_.
void BulkService::run_dedicated_thread(Shard& shard) {
  const BrainTime min_end_time = read_brain_clock() + kMinDedicatedTime;
  const double max_shared_utilization = kMaxSharedUtilization / static_cast<double>(shards_.size());
  while (!is_stopping_ && shard.receiver.get_next_deadline() != BrainTime::max() &&
         (read_brain_clock() < min_end_time ||
          shard.receiver.get_load().get_utilization() > max_shared_utilization)) {
    serve_shards(std::array{&shard}, FileDescriptor());
  }
  shard.has_dedicated_thread = false;
  eventfd_write(wakeup_event_.get(), 1);
}

BulkService::PassResult BulkService::serve_shards(std::span<Shard* const> shards,
                                                  const FileDescriptor& event) {
  std::vector<pollfd> descriptors;
  descriptors.reserve(shards.size() + 1);
  BrainTime deadline = read_brain_clock() + 1h;
  for (const Shard* shard : shards) {
    descriptors.push_back({shard->socket->get_descriptor(), POLLIN});
    deadline = std::min(deadline, shard->receiver.get_next_deadline());
  }
  descriptors.push_back({event.get(), POLLIN});
  const timespec timeout = to_timespec(std::max(deadline - read_brain_clock(), Duration{}));
  ppoll(descriptors.data(), descriptors.size(), &timeout, nullptr);
  if (eventfd_t count = 0; descriptors.back().revents != 0) {
    eventfd_read(event.get(), &count);
  }
  const BrainTime start_time = read_brain_clock();
  bool has_backlog = false;
  bool has_partial_message = false;
  for (std::size_t index = 0; index < shards.size(); ++index) {
    Shard& shard = *shards[index];
    if (descriptors[index].revents != 0 || shard.receiver.get_next_deadline() <= start_time) {
      receive_batch(shard);
      has_backlog |= !shard.socket->was_emptied();
      has_partial_message |= shard.receiver.has_partial_message();
    }
  }
  const Duration work_time = read_brain_clock() - start_time;
  if (has_partial_message && !has_backlog) {
    std::this_thread::sleep_for(read_interval_ - work_time);
  }
  return {work_time, has_backlog};
}

void BulkService::receive_batch(Shard& shard) {
  const BrainTime start_time = read_brain_clock();
  const std::span<const ReceivedDatagram> datagrams = shard.socket->receive_batch();
  std::vector<ReceivedDatagram> non_bulk_datagrams;
  for (const ReceivedDatagram& datagram : datagrams) {
    if (is_bulk_packet(datagram.packet)) {
      shard.receiver.receive_packet(datagram.arrival_time, datagram.source, datagram.packet);
    } else {
      non_bulk_datagrams.push_back(datagram);
    }
  }
  if (datagrams.size() > non_bulk_datagrams.size()) {
    shard.receiver.record_busy_time((read_brain_clock() - start_time) *
                                    (std::ssize(datagrams) - std::ssize(non_bulk_datagrams)) /
                                    std::ssize(datagrams));
  }
  shard.receiver.handle_timeout(shard.socket->was_emptied() ? start_time
                                                            : datagrams.back().arrival_time);
  shard.socket->flush_batch();
  if (shard.receiver.has_output() || !non_bulk_datagrams.empty()) {
    handle_output_({shard.index, shard.receiver, *shard.socket, non_bulk_datagrams});
  }
}

}  // namespace fleetbrain
