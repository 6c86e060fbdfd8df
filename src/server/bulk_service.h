#pragma once

#include <sys/eventfd.h>

#include <atomic>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

#include "brain/transport/bulk_receiver.h"
#include "support/net/datagram_socket.h"

namespace fleetbrain {

// What a shard has for the BrainCore after one batch of packets.
struct BulkOutput {
  std::size_t shard_index;
  BulkReceiver& receiver;
  const DatagramSocket& socket;
  std::span<const ReceivedDatagram> non_bulk_datagrams;
};

// One shard for each core that the process may use, up to the number that fills a fast NIC.
std::uint32_t choose_bulk_shard_count();

// Drives shards, each a socket and its BulkReceiver. Wake-ups are costly, so it uses as few threads
// as keep up: their number doubles or halves with the load, and the shards are divided among them.
class BulkService {
 public:
  // Called on the service's threads, concurrently for different shards.
  using OutputHandler = std::function<void(const BulkOutput& output)>;

  // `sockets` is not empty.
  BulkService(std::vector<std::unique_ptr<DatagramSocket>> sockets,
              const ClusterSecrets& cluster_secrets, OutputHandler handle_output);
  // Joins the threads.
  ~BulkService();

  // Thread-safe.
  [[nodiscard]] Result<> set_dscp(int dscp) const;

 private:
  struct Shard {
    Shard(std::size_t shard_index, std::unique_ptr<DatagramSocket> shard_socket,
          const ClusterSecrets& cluster_secrets)
        : index(shard_index),
          socket(std::move(shard_socket)),
          receiver(cluster_secrets, generate_secret_key(), *socket) {}

    std::size_t index;
    // Guards `socket` and `receiver`. It is contended only while the thread count changes.
    std::mutex mutex;
    std::unique_ptr<DatagramSocket> socket;
    BulkReceiver receiver;
    std::atomic<double> utilization = 0;  // A copy of the receiver's, for other threads.
  };
  struct PassResult {
    Duration work_time;  // Without the waits.
    bool has_backlog;
  };

  struct Thread {
    FileDescriptor wakeup_event{eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)};
    std::jthread thread;
  };

  void run_thread(std::size_t thread_index);
  void set_thread_count(std::size_t thread_count);
  [[nodiscard]] double compute_max_thread_utilization(std::size_t thread_count) const;
  // Waits for packets, a deadline or `event`, and serves `shards` once.
  PassResult serve_shards(std::span<Shard* const> shards, const FileDescriptor& event);
  void receive_batch(Shard& shard);

  OutputHandler handle_output_;
  Duration read_interval_;
  // Of the threads that have shards; 0 stops the service.
  std::atomic<std::size_t> thread_count_ = 1;
  std::atomic<BrainTime> next_reduction_time_{BrainTime{}};
  std::deque<Shard> shards_;
  // One for each shard. An unused one waits, and so keeps its allocator's warm memory.
  std::vector<Thread> threads_;
};

}  // namespace fleetbrain
