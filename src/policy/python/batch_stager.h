#pragma once

#include <array>
#include <atomic>
#include <bitset>
#include <mutex>
#include <optional>

#include "fleetbrain/policy.h"
#include "policy/python/shared_buffer.h"

namespace fleetbrain {

// One buffer is in use and one is being filled. The others stand in for those that a policy keeps.
inline constexpr std::size_t kSharedBufferCount = 4;
using BufferSet = std::bitset<kSharedBufferCount>;

// One tensor of all inputs of a batch, as a contiguous array whose first dimension is the slot.
struct StackedTensor {
  Tensor format;  // Without data.
  std::size_t slot_bytes = 0;
  std::size_t offset = 0;  // In the buffer.
};

struct StagedBatch {
  std::size_t buffer_index = 0;
  FileDescriptor descriptor;               // If the worker does not have the buffer yet.
  std::vector<StackedTensor> tensors;      // All that are not opaque.
  std::vector<std::size_t> input_indices;  // By slot.
  std::size_t late_copy_count = 0;         // Of inputs that stage_batch had to copy itself.
};

// Copies the arrays of one worker process's batches into memory that it shares with that process
// alone. The next buffer is filled while the process computes on another. Thread-safe.
class BatchStager {
 public:
  BatchStager(std::size_t max_batch_size, std::size_t max_buffer_bytes)
      : max_batch_size_(max_batch_size), max_buffer_bytes_(max_buffer_bytes) {}

  // Discards the buffers, which an earlier process may still have mapped. None is free until
  // set_retained_buffers.
  void reset_buffers();
  // The process still refers to these buffers, and has finished with the others.
  void set_retained_buffers(BufferSet buffers) { free_buffers_ = ~buffers; }
  // See Policy::predict_batch.
  void predict_batch(std::span<const SharedTensors> tensors, bool is_final);
  // Copies the predicted inputs, or leaves them to a thread that is already copying.
  void copy_predicted_inputs();
  // Copies what has not been copied yet. Returns std::nullopt if an input has no decoded_tensors,
  // their layouts differ or exceed a buffer, or no buffer is available.
  std::optional<StagedBatch> stage_batch(std::span<const PolicyInput> inputs);
  // The copies of inputs since the construction, wasted ones included.
  [[nodiscard]] std::uint64_t get_copy_count();

 private:
  enum class Progress : std::uint8_t { kCopied, kComplete, kImpossible };

  // These require `buffer_mutex_`. The first copies at most one input.
  Progress advance_batch(std::span<const SharedTensors> batch);
  bool open_buffer(const std::vector<Tensor>& tensors);

  std::size_t max_batch_size_;
  std::size_t max_buffer_bytes_;

  std::mutex buffer_mutex_;
  std::array<std::unique_ptr<SharedBuffer>, kSharedBufferCount> buffers_;
  std::atomic<BufferSet> free_buffers_;
  std::size_t open_index_ = 0;  // Of the buffer that `slots_` describes, unless that is empty.
  std::vector<StackedTensor> layout_;
  std::vector<SharedTensors> slots_;
  std::uint64_t copy_count_ = 0;

  std::mutex prediction_mutex_;  // Never held during a copy. Locked after `buffer_mutex_`.
  bool is_copying_ = false;
  bool has_new_prediction_ = false;
  std::vector<SharedTensors> final_batch_;
  std::vector<SharedTensors> predicted_batch_;
};

}  // namespace fleetbrain
