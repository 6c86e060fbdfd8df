#include "server/bulk_service.h"

#include <poll.h>
#include <pthread.h>

#include <algorithm>

#include "server/gcrypt_decryptor.h"
#include "server/required_thread.h"
#include "support/common/check.h"
#include "support/common/process.h"
#include "support/common/timespec.h"

namespace fleetbrain {
namespace {

constexpr unsigned kMaxShardCount = 8;
// While a message is incomplete, its packets are collected for this long for each wake-up.
constexpr Duration kMaxReadInterval = 2ms;
// 10 Gbit/s. The kernel charges a socket's buffer about twice a packet's size.
constexpr double kMaxBufferFillBytesPerSecond = 2 * 1.25e9;
// A backlog that lasts this long is not the result of one preemption.
constexpr Duration kMaxDrainTime = 4 * kMaxReadInterval;
// The thread count rises at once, and falls only this long after its last change.
constexpr Duration kReductionDelay = 1s;
// Of one thread, summed over its shards. The gap is hysteresis.
constexpr double kMaxThreadUtilization = 0.8;
constexpr double kMaxMergedUtilization = 0.65;

}  // namespace

std::uint32_t choose_bulk_shard_count() { return std::min(count_usable_cores(), kMaxShardCount); }

BulkService::BulkService(std::vector<std::unique_ptr<DatagramSocket>> sockets,
                         const ClusterSecrets& cluster_secrets, OutputHandler handle_output)
    : handle_output_(std::move(handle_output)),
      read_interval_(
          std::min(kMaxReadInterval, from_seconds(sockets.front()->get_receive_buffer_bytes() /
                                                  kMaxBufferFillBytesPerSecond))),
      threads_(sockets.size()) {
  set_aes_decryptor_factory(&create_gcrypt_decryptor);
  for (std::unique_ptr<DatagramSocket>& socket : sockets) {
    shards_.emplace_back(shards_.size(), std::move(socket), cluster_secrets);
  }
  for (std::size_t index = 0; index < threads_.size(); ++index) {
    threads_[index].thread =
        start_required_thread<std::jthread>([this, index] { run_thread(index); });
  }
}

BulkService::~BulkService() {
  set_thread_count(0);
  for (Thread& thread : threads_) {
    thread.thread.join();
  }
}

Result<> BulkService::set_dscp(int dscp) const {
  for (const Shard& shard : shards_) {
    RETURN_IF_ERROR(set_socket_dscp(shard.socket->get_descriptor(), dscp));
  }
  return {};
}

void BulkService::run_thread(std::size_t thread_index) {
  pthread_setname_np(pthread_self(), "bulk");
  std::vector<Shard*> shards;
  Duration drain_time{};  // Of the work since the sockets were last empty.
  while (const std::size_t thread_count = thread_count_) {
    shards.clear();
    for (Shard& shard : shards_) {
      if (shard.index % thread_count == thread_index) {
        shards.push_back(&shard);
      }
    }
    const PassResult result = serve_shards(shards, threads_[thread_index].wakeup_event);
    drain_time = result.has_backlog ? drain_time + result.work_time : Duration{};
    if (thread_count != thread_count_) {
      drain_time = {};
    } else if (thread_count < shards_.size() &&
               (drain_time > kMaxDrainTime ||
                compute_max_thread_utilization(thread_count) > kMaxThreadUtilization)) {
      set_thread_count(std::min(2 * thread_count, shards_.size()));
      drain_time = {};
    } else if (const std::size_t half_count = (thread_count + 1) / 2;
               thread_count > 1 && read_brain_clock() > next_reduction_time_.load() &&
               compute_max_thread_utilization(half_count) < kMaxMergedUtilization) {
      set_thread_count(half_count);
    }
  }
}

void BulkService::set_thread_count(std::size_t thread_count) {
  next_reduction_time_ = read_brain_clock() + kReductionDelay;
  // A stopped service stays stopped.
  std::size_t previous_count = thread_count_;
  while (previous_count != 0 &&
         !thread_count_.compare_exchange_weak(previous_count, thread_count)) {
  }
  for (const Thread& thread : threads_) {
    eventfd_write(thread.wakeup_event.get(), 1);
  }
}

double BulkService::compute_max_thread_utilization(std::size_t thread_count) const {
  std::array<double, kMaxShardCount> utilizations{};
  for (const Shard& shard : shards_) {
    utilizations.at(shard.index % thread_count) += shard.utilization;
  }
  return std::ranges::max(utilizations);
}

BulkService::PassResult BulkService::serve_shards(std::span<Shard* const> shards,
                                                  const FileDescriptor& event) {
  std::vector<pollfd> descriptors;
  descriptors.reserve(shards.size() + 1);
  BrainTime deadline = read_brain_clock() + 1h;
  for (Shard* shard : shards) {
    const std::lock_guard lock(shard->mutex);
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
    const std::lock_guard lock(shard.mutex);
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
    shard.utilization = shard.receiver.get_load().get_utilization();
    handle_output_({shard.index, shard.receiver, *shard.socket, non_bulk_datagrams});
  }
}

}  // namespace fleetbrain
