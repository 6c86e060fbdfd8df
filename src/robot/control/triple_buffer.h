#pragma once

#include <array>
#include <atomic>
#include <cstdint>

namespace fleetbrain {

// Passes the newest value from one writer thread to one reader thread. Both are wait-free; values
// that the reader does not fetch in time are overwritten.
template <typename T>
class TripleBuffer {
 public:
  explicit TripleBuffer(const T& initial_value = {})
      : values_{initial_value, initial_value, initial_value} {}

  // Writer. The buffer holds an unspecified earlier value.
  T& get_write_buffer() noexcept { return values_[write_index_]; }
  void publish_value() noexcept {
    write_index_ =
        shared_.exchange(write_index_ | kUnreadBit, std::memory_order_acq_rel) & kIndexMask;
  }

  // Reader. Returns true if the read buffer has changed.
  bool fetch_value() noexcept {
    if ((shared_.load(std::memory_order_relaxed) & kUnreadBit) == 0) {
      return false;
    }
    read_index_ = shared_.exchange(read_index_, std::memory_order_acq_rel) & kIndexMask;
    return true;
  }
  [[nodiscard]] const T& get_read_buffer() const noexcept { return values_[read_index_]; }

  // Only if one thread is both writer and reader.
  [[nodiscard]] const std::array<T, 3>& get_buffers() const noexcept { return values_; }

 private:
  static constexpr std::uint8_t kIndexMask = 3;
  static constexpr std::uint8_t kUnreadBit = 4;

  std::atomic<std::uint8_t> shared_ = 1;
  std::uint8_t write_index_ = 0;
  std::uint8_t read_index_ = 2;
  std::array<T, 3> values_;
};

}  // namespace fleetbrain
