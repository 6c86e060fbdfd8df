#pragma once

#include <map>
#include <mutex>
#include <string>

namespace fleetbrain {

// Limits the bytes that each client holds, and all clients together. The total is half as much
// again as one client's limit, so one client cannot exhaust it. Thread-safe.
class MemoryBudget {
 public:
  explicit MemoryBudget(std::size_t max_client_bytes) : max_client_bytes_(max_client_bytes) {}

  [[nodiscard]] bool try_reserve_bytes(const std::string& client_key, std::size_t byte_count) {
    const std::scoped_lock lock(mutex_);
    const auto entry = client_bytes_.find(client_key);
    const std::size_t held_bytes = entry == client_bytes_.end() ? 0 : entry->second;
    if (held_bytes + byte_count > max_client_bytes_ ||
        total_bytes_ + byte_count > max_client_bytes_ + max_client_bytes_ / 2) {
      return false;
    }
    client_bytes_[client_key] += byte_count;
    total_bytes_ += byte_count;
    return true;
  }

  void release_bytes(const std::string& client_key, std::size_t byte_count) {
    if (byte_count == 0) {
      return;
    }
    const std::scoped_lock lock(mutex_);
    total_bytes_ -= byte_count;
    if (client_bytes_[client_key] -= byte_count; client_bytes_[client_key] == 0) {
      client_bytes_.erase(client_key);
    }
  }

 private:
  std::size_t max_client_bytes_;
  std::mutex mutex_;
  std::size_t total_bytes_ = 0;
  std::map<std::string, std::size_t> client_bytes_;
};

}  // namespace fleetbrain
