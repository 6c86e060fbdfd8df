#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <mutex>

#include "brain/transport/packet_shard.h"
#include "server/packet_steering.h"
#include "support/common/prefetch.h"

namespace fleetbrain {

// A PacketShard that any thread can use, with that thread's socket.
class alignas(kCacheLineBytes) SharedShard final : private DatagramSink {
 public:
  SharedShard(std::size_t index, const ClusterSecrets& cluster_secrets)
      : shard_(cluster_secrets, generate_secret_key(), *this, index) {}

  // Calls `function` with the shard, whose packets go to `sink` meanwhile. Returns whether the
  // shard's deadline has become earlier.
  bool access_shard(DatagramSink& sink, const auto& function) {
    const std::lock_guard lock(mutex_);
    sink_ = &sink;
    function(shard_);
    const BrainTime deadline = shard_.get_next_deadline();
    return deadline != deadline_.load() && deadline < deadline_.exchange(deadline);
  }
  // `function` neither sends a packet nor changes the deadline.
  void access_shard(const auto& function) {
    const std::lock_guard lock(mutex_);
    function(shard_);
  }
  [[nodiscard]] BrainTime get_deadline() const { return deadline_; }

 private:
  void send_datagram(const Endpoint& destination, std::string_view packet) override {
    sink_->send_datagram(destination, packet);
  }
  [[nodiscard]] bool is_blocked() const override { return sink_->is_blocked(); }

  std::mutex mutex_;
  DatagramSink* sink_ = nullptr;
  PacketShard shard_;
  std::atomic<BrainTime> deadline_{BrainTime::max()};
};

// The shards of one brain, and their settings. Thread-safe.
class ShardTable {
 public:
  static constexpr std::size_t kMaxShardCount = 8;

  ShardTable(std::size_t shard_count, const ClusterSecrets& cluster_secrets) {
    while (shards_.size() < shard_count) {
      shards_.emplace_back(shards_.size(), cluster_secrets);
    }
  }

  [[nodiscard]] std::size_t get_shard_count() const { return shards_.size(); }
  [[nodiscard]] std::size_t find_shard_index(RobotKey key) const {
    return get_shard_index(key, shards_.size());
  }
  SharedShard& get_shard(std::size_t index) { return shards_[index]; }

  void set_settings(std::shared_ptr<const ShardSettings> settings) {
    const std::lock_guard lock(settings_mutex_);
    settings_ = std::move(settings);
  }
  [[nodiscard]] std::shared_ptr<const ShardSettings> get_settings() {
    const std::lock_guard lock(settings_mutex_);
    return settings_;
  }

 private:
  std::deque<SharedShard> shards_;
  std::mutex settings_mutex_;
  std::shared_ptr<const ShardSettings> settings_ = std::make_shared<ShardSettings>();
};

}  // namespace fleetbrain
