#include "policy/python/batch_stager.h"

#include <algorithm>
#include <bit>

#include "support/common/check.h"

namespace fleetbrain {
namespace {

constexpr std::size_t kStackAlignment = 64;

bool is_array(const Tensor& tensor) { return tensor.element_type != ElementType::kOpaque; }

// Robots may list their tensors in different orders. Returns nullptr if there is none.
const Tensor* find_array(const std::vector<Tensor>& tensors, const Tensor& format) {
  const auto tensor = std::ranges::find(tensors, format.name, &Tensor::name);
  return tensor != tensors.end() && tensor->element_type == format.element_type &&
                 tensor->shape == format.shape
             ? &*tensor
             : nullptr;
}

bool has_layout(const std::vector<Tensor>& tensors, const std::vector<StackedTensor>& layout) {
  return std::ranges::count_if(tensors, is_array) == std::ssize(layout) &&
         std::ranges::all_of(layout, [&](const StackedTensor& stack) {
           return find_array(tensors, stack.format) != nullptr;
         });
}

}  // namespace

void BatchStager::reset_buffers() {
  const std::scoped_lock lock(buffer_mutex_, prediction_mutex_);
  buffers_ = {};
  free_buffers_ = BufferSet();
  slots_.clear();
  final_batch_.clear();
}

void BatchStager::predict_batch(std::span<const SharedTensors> tensors, bool is_final) {
  const std::lock_guard lock(prediction_mutex_);
  (is_final ? final_batch_ : predicted_batch_).assign(tensors.begin(), tensors.end());
  has_new_prediction_ = true;
}

void BatchStager::copy_predicted_inputs() {
  std::unique_lock prediction_lock(prediction_mutex_);
  if (std::exchange(is_copying_, true)) {
    return;
  }
  while (has_new_prediction_) {
    prediction_lock.unlock();
    // The prediction must be read after it, because stage_batch may run until then.
    const std::lock_guard buffer_lock(buffer_mutex_);
    prediction_lock.lock();
    const std::vector<SharedTensors> batch = final_batch_.empty() ? predicted_batch_ : final_batch_;
    has_new_prediction_ = false;
    prediction_lock.unlock();
    const Progress progress = advance_batch(batch);
    prediction_lock.lock();
    has_new_prediction_ |= progress == Progress::kCopied;
  }
  is_copying_ = false;
}

bool BatchStager::open_buffer(const std::vector<Tensor>& tensors) {
  slots_.clear();
  layout_.clear();
  std::size_t input_bytes = 0;
  for (const Tensor& tensor : tensors) {
    if (is_array(tensor)) {
      if (find_array(tensors, tensor) != &tensor) {
        return false;  // Its name is not unique.
      }
      layout_.push_back({{tensor.name, tensor.element_type, tensor.shape}, tensor.data.size()});
      input_bytes += tensor.data.size();
    }
  }
  const BufferSet free_buffers = free_buffers_;
  if (input_bytes == 0 || input_bytes > max_buffer_bytes_ || free_buffers.none()) {
    return false;
  }
  const std::size_t slot_count = std::min(max_batch_size_, max_buffer_bytes_ / input_bytes);
  std::size_t byte_count = 0;
  for (StackedTensor& stack : layout_) {
    stack.offset = (byte_count + kStackAlignment - 1) / kStackAlignment * kStackAlignment;
    byte_count = stack.offset + slot_count * stack.slot_bytes;
  }
  open_index_ = std::countr_zero(free_buffers.to_ulong());
  if (std::unique_ptr<SharedBuffer>& buffer = buffers_.at(open_index_);
      !buffer || buffer->get_bytes().size() < byte_count) {
    auto new_buffer = SharedBuffer::create_buffer(byte_count);
    if (!new_buffer) {
      return false;
    }
    buffer = *std::move(new_buffer);
  }
  slots_.resize(slot_count);
  return true;
}

BatchStager::Progress BatchStager::advance_batch(std::span<const SharedTensors> batch) {
  // A batch of size n must fill the first n slots.
  for (std::size_t index = 0; index < slots_.size(); ++index) {
    if (index >= batch.size() || std::ranges::count(batch, slots_[index]) == 0) {
      slots_[index].reset();
    }
  }
  const auto missing = std::ranges::find_if(
      batch, [&](const SharedTensors& entry) { return std::ranges::count(slots_, entry) == 0; });
  if (missing == batch.end()) {
    return Progress::kComplete;
  }
  if ((slots_.empty() || !has_layout(*batch.front(), layout_)) && !open_buffer(*batch.front())) {
    return Progress::kImpossible;
  }
  const auto slot = std::ranges::find(slots_, SharedTensors());
  if (slot == slots_.end() || !has_layout(**missing, layout_)) {
    return Progress::kImpossible;
  }
  for (const StackedTensor& stack : layout_) {
    const std::string& data = find_array(**missing, stack.format)->data;
    CHECK(data.size() == stack.slot_bytes);
    data.copy(buffers_.at(open_index_)->get_bytes().data() + stack.offset +
                  (slot - slots_.begin()) * stack.slot_bytes,
              data.size());
  }
  *slot = *missing;
  ++copy_count_;
  return Progress::kCopied;
}

std::optional<StagedBatch> BatchStager::stage_batch(std::span<const PolicyInput> inputs) {
  std::vector<SharedTensors> batch;
  for (const PolicyInput& input : inputs) {
    if (input.decoded_tensors && std::ranges::count(batch, input.decoded_tensors) == 0) {
      batch.push_back(input.decoded_tensors);
    }
  }
  if (batch.empty()) {
    return std::nullopt;
  }
  const std::lock_guard lock(buffer_mutex_);
  StagedBatch staged;
  Progress progress = Progress::kImpossible;
  while (batch.size() == inputs.size() && (progress = advance_batch(batch)) == Progress::kCopied) {
    ++staged.late_copy_count;
  }
  {
    const std::lock_guard prediction_lock(prediction_mutex_);
    final_batch_.clear();
    has_new_prediction_ = true;
  }
  if (progress != Progress::kComplete) {
    return std::nullopt;
  }
  staged.buffer_index = open_index_;
  staged.descriptor = buffers_.at(open_index_)->take_descriptor();
  staged.tensors = std::exchange(layout_, {});
  for (std::size_t index = 0; index < batch.size(); ++index) {
    staged.input_indices.push_back(std::ranges::find(batch, slots_[index]) - batch.begin());
  }
  free_buffers_ = free_buffers_.load().reset(open_index_);
  slots_.clear();
  return staged;
}

std::uint64_t BatchStager::get_copy_count() {
  const std::lock_guard lock(buffer_mutex_);
  return copy_count_;
}

}  // namespace fleetbrain
