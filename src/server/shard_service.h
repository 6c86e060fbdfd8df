#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

#include "server/cpu_meter.h"
#include "server/socket_driver.h"

namespace fleetbrain {

// A brain's traffic with its robots: one PacketShard for each core, up to 8, and the sockets and
// threads that drive them. Probes have a socket and a thread of their own. Wake-ups are costly, so
// the kernel steers the other packets to as few sockets as keep up: their number doubles or halves
// with the load. All methods but start_threads and stop_threads are thread-safe.
class ShardService {
 public:
  // Called on the service's threads, concurrently. Returns the time that it has worked.
  using InboxHandler = std::function<Duration(Inbox& inbox)>;

  ShardService(std::unique_ptr<DatagramSocket> socket, const ClusterSecrets& cluster_secrets,
               std::size_t core_count);
  ~ShardService() { stop_threads(); }

  void start_threads(InboxHandler handle_inbox);
  // Joins them, after which the handler is not called.
  void stop_threads();

  [[nodiscard]] Result<> set_dscp(int dscp);
  void set_settings(std::shared_ptr<const ShardSettings> settings) {
    shards_.set_settings(std::move(settings));
  }
  // The message waits for flush_messages.
  void queue_message(const OutgoingMessage& message);
  // Sends a few messages on the calling thread, and hands more over to the service's threads.
  void flush_messages();

  // See SocketDriver.
  bool allow_deferral(bool is_allowed);
  void read_deferred_packets(Inbox& inbox);
  void add_discard_counts(PacketCounts& counts) const;
  // It has the service's threads.
  [[nodiscard]] CpuMeter& get_cpu_meter() { return cpu_meter_; }

  // The busy fraction that the busiest thread would have if all of them were used.
  [[nodiscard]] double get_utilization() const { return utilization_; }
  // Of the threads that the kernel steers requests to.
  [[nodiscard]] std::size_t get_thread_count() const { return thread_count_; }

 private:
  // Opens one socket for each shard, unless the kernel cannot steer packets.
  Result<> open_siblings();
  void add_driver(std::unique_ptr<DatagramSocket> socket);
  SocketDriver& get_owner(std::size_t shard_index);
  void run_thread(SocketDriver& driver);
  // `has_long_backlog` says that the calling thread cannot keep up.
  void adapt_thread_count(BrainTime now, bool has_long_backlog);
  // Requires `adaptation_mutex_`.
  void set_thread_count(BrainTime now, std::size_t thread_count);

  ShardTable shards_;
  CpuMeter cpu_meter_;
  // The first gets the urgent packets, or all if it is the only one.
  std::deque<SocketDriver> drivers_;
  InboxHandler handle_inbox_;
  std::atomic<std::size_t> thread_count_ = 1;
  std::atomic<double> utilization_ = 0;
  std::atomic<bool> is_stopping_ = false;

  std::mutex adaptation_mutex_;
  std::atomic<BrainTime> window_start_time_{read_brain_clock()};
  std::vector<Duration> window_start_busy_times_;  // By driver.
  BrainTime change_time_;                          // Of thread_count_.
  BrainTime next_reduction_time_;

  std::vector<std::thread> threads_;
};

}  // namespace fleetbrain
