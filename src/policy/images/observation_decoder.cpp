#include "policy/images/observation_decoder.h"

#include <map>
#include <mutex>

#include "policy/images/jpeg_decoder.h"
#include "protocol/jpeg_codec.h"
#include "support/common/check.h"

namespace fleetbrain {

class ObservationDecoder::SpareBuffers {
 public:
  explicit SpareBuffers(std::size_t max_bytes) : max_bytes_(max_bytes) {}

  // Returns the most recently added buffer of that size, or an empty one.
  std::string take_buffer(std::size_t size) {
    const std::lock_guard lock(mutex_);
    const auto [begin, end] = buffers_.equal_range(size);
    if (begin == end) {
      return {};
    }
    byte_count_ -= size;
    return std::move(buffers_.extract(std::prev(end)).mapped());
  }

  void add_buffer(std::string buffer) {
    const std::lock_guard lock(mutex_);
    // The buffers may be of sizes that no robot sends any more.
    if (byte_count_ + buffer.size() > max_bytes_) {
      buffers_.clear();
      byte_count_ = 0;
    }
    byte_count_ += buffer.size();
    buffers_.emplace(buffer.size(), std::move(buffer));
  }

 private:
  std::size_t max_bytes_;
  std::mutex mutex_;
  std::multimap<std::size_t, std::string> buffers_;  // By size.
  std::size_t byte_count_ = 0;
};

ObservationDecoder::ObservationDecoder(std::size_t max_spare_bytes)
    : spare_buffers_(std::make_shared<SpareBuffers>(max_spare_bytes)) {}

Result<std::size_t> ObservationDecoder::count_decoded_bytes(std::span<const Tensor> tensors) {
  std::size_t image_bytes = 0;
  std::size_t array_bytes = 0;
  std::size_t opaque_bytes = 0;
  for (const Tensor& tensor : tensors) {
    if (is_compressed_image(tensor)) {
      RETURN_IF_ERROR(add_decoded_bytes(tensor, kMaxDecodedImageBytes, image_bytes));
    } else {
      (tensor.element_type == ElementType::kOpaque ? opaque_bytes : array_bytes) +=
          tensor.data.size();
    }
  }
  return image_bytes > 0 || array_bytes >= kMinSharedBytes
             ? image_bytes + array_bytes + opaque_bytes
             : 0;
}

Result<SharedTensors> ObservationDecoder::decode_tensors(std::vector<Tensor> tensors,
                                                         ObservationVideo* video) const {
  struct Observation {
    std::vector<Tensor> tensors;
    std::vector<std::size_t> image_indices;
    std::shared_ptr<SpareBuffers> spare_buffers;

    ~Observation() {
      for (const std::size_t index : image_indices) {
        spare_buffers->add_buffer(std::move(tensors[index].data));
      }
    }
  };
  const auto observation = std::make_shared<Observation>();
  observation->tensors = std::move(tensors);
  observation->spare_buffers = spare_buffers_;
  for (std::size_t index = 0; index < observation->tensors.size(); ++index) {
    if (Tensor& tensor = observation->tensors[index]; is_compressed_image(tensor)) {
      const Result<ImageLayout> layout = parse_image_layout(tensor);
      RETURN_IF_ERROR(layout);
      const Tensor image =
          std::exchange(tensor, {.data = spare_buffers_->take_buffer(layout->get_byte_count())});
      if (image.element_type == ElementType::kJpeg) {
        RETURN_IF_ERROR(decompress_image(image, tensor));
      } else if (video != nullptr) {
        RETURN_IF_ERROR(
            video->decoder.decode_image(image, video->reference, video->picture, tensor));
      } else {
        return make_image_error(image, "is video, but its request has no frame field");
      }
      observation->image_indices.push_back(index);
    }
  }
  return SharedTensors(observation, &observation->tensors);
}

}  // namespace fleetbrain
