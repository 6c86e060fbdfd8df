#pragma once

#include <atomic>
#include <deque>
#include <functional>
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

// Drives shards, each a socket and its BulkReceiver. One thread serves all of them while it keeps
// up, because wake-ups cost more than a light load does. Otherwise each shard gets its own thread.
class BulkService {
 public:
  // Called on the service's threads, concurrently for different shards.
  using OutputHandler = std::function<void(const BulkOutput& output)>;

  // `sockets` is not empty.
  BulkService(std::vector<std::unique_ptr<DatagramSocket>> sockets, const SecretKey& cluster_secret,
              OutputHandler handle_output);
  // Joins the threads.
  ~BulkService();

  // Thread-safe.
  [[nodiscard]] Result<> set_dscp(int dscp) const;

 private:
  struct Shard {
    Shard(std::size_t shard_index, std::unique_ptr<DatagramSocket> shard_socket,
          const SecretKey& cluster_secret)
        : index(shard_index),
          socket(std::move(shard_socket)),
          receiver(cluster_secret, generate_secret_key(), *socket) {}

    std::size_t index;
    std::unique_ptr<DatagramSocket> socket;
    BulkReceiver receiver;
    // The shared thread sets it, and then leaves the shard alone until `thread` has cleared it.
    std::atomic<bool> has_dedicated_thread = false;
    std::jthread thread;
  };
  struct PassResult {
    Duration work_time;  // Without the waits.
    bool has_backlog;
  };

  void run_shared_thread();
  void run_dedicated_thread(Shard& shard);
  // Waits for packets, a deadline or `event`, and serves `shards` once.
  PassResult serve_shards(std::span<Shard* const> shards, const FileDescriptor& event);
  void receive_batch(Shard& shard);

  OutputHandler handle_output_;
  Duration read_interval_;
  std::atomic<bool> is_stopping_ = false;
  FileDescriptor wakeup_event_;  // For the shared thread.
  std::deque<Shard> shards_;
  std::jthread shared_thread_;  // Last, so that it is joined before the threads that it starts.
};

}  // namespace fleetbrain
