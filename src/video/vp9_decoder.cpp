#include "video/vp9_decoder.h"

#include <vpx/vp8dx.h>
#include <vpx/vpx_decoder.h>

#include <algorithm>

#include "support/common/bytes.h"
#include "support/common/check.h"
#include "video/vpx_context.h"

// The section numbers are those of the VP9 bitstream specification, version 0.6.
namespace fleetbrain {
namespace {

// The contexts that a decoder keeps between calls, for different sizes. Each has two pictures.
constexpr std::size_t kMaxContextCount = 4;
constexpr std::size_t kMaxContextPixelCount = 4 << 20;

// The first byte of a shown, error-resilient frame of profile 0 (section 6.2).
constexpr std::uint8_t kKeyFrameByte = 0x83;
constexpr std::uint8_t kInterFrameByte = 0x87;
// Annex B: the index of one frame, whose size takes four bytes.
constexpr std::uint8_t kSuperframeMarker = 0xd8;

class BitWriter {
 public:
  // Appends the lowest `bit_count` bits of `value`, the most significant first.
  void write_bits(std::uint32_t value, int bit_count) {
    for (int bit = bit_count - 1; bit >= 0; --bit, ++position_) {
      bytes_.resize(position_ / 8 + 1);
      get_mutable_bytes(bytes_)[position_ / 8] |=
          static_cast<std::uint8_t>((value >> bit & 1) << (7 - position_ % 8));
    }
  }
  [[nodiscard]] const std::string& get_content() const { return bytes_; }

 private:
  std::string bytes_;
  std::size_t position_ = 0;
};

// The header of a key frame up to and including its size: 8.5 bytes.
BitWriter start_key_frame(const YuvImage& image) {
  BitWriter header;
  header.write_bits(kKeyFrameByte, 8);
  header.write_bits(0x498342, 24);  // frame_sync_code
  header.write_bits(0, 4);          // color_space, color_range
  header.write_bits(image.width - 1, 16);
  header.write_bits(image.height - 1, 16);
  return header;
}

// A gray key frame, which makes a new context allocate the buffer for a reference. All its symbols
// have the most probable value, which the arithmetic code represents by zero bits.
std::string make_gray_key_frame(const YuvImage& image) {
  constexpr std::uint32_t kCompressedHeaderBytes = 16;
  constexpr int kMinWidthWithTileChoice = 7 * 64 + 1;
  BitWriter header = start_key_frame(image);
  header.write_bits(0, 13);  // No render size, frame context 0, no loop filter.
  header.write_bits(1, 8);   // base_q_idx
  header.write_bits(0, 5);   // No quantizer deltas, no segmentation, one row of tiles.
  header.write_bits(0, image.width >= kMinWidthWithTileChoice ? 1 : 0);  // One column of tiles.
  header.write_bits(kCompressedHeaderBytes, 16);
  // A block of 16 samples takes less than one bit.
  return header.get_content() +
         std::string(kCompressedHeaderBytes + image.planes.size() / 16 / 8 + 64, '\0');
}

// libvpx allocates whatever size a frame declares, and can show or keep any of its eight reference
// slots. Only the two kinds of frame that Vp9Encoder writes may therefore reach it.
Result<> validate_frame_header(std::string_view frame, bool has_reference, const YuvImage& image) {
  const std::string expected_start = start_key_frame(image).get_content();
  if (frame.size() < expected_start.size()) {
    return Error{"the frame has only " + std::to_string(frame.size()) + " bytes"};
  }
  const std::uint8_t* const bytes = get_bytes(frame);
  if (bytes[0] == kInterFrameByte) {
    // After the refresh flags and three references, found_ref takes the size from the first.
    constexpr std::uint8_t kFoundReferenceMask = 0x08;
    if (!has_reference) {
      return Error{"the frame needs a reference picture of its size"};
    }
    return (bytes[3] & kFoundReferenceMask) != 0
               ? Result<>()
               : Error{"the frame does not have the size of its reference picture"};
  }
  std::string start(frame.substr(0, expected_start.size()));
  get_mutable_bytes(start)[start.size() - 1] &= 0xf0;
  return start == expected_start
             ? Result<>()
             : Error{"the frame is not error-resilient VP9 of profile 0 and that size"};
}

// Every frame refreshes all reference slots, so that they are one buffer, and load_reference leaves
// no pixel of an earlier stream. The index keeps libvpx from decoding surplus bytes as more frames.
Result<> decode_packet(VpxContext& context, std::string_view frame, std::string& packet) {
  packet = frame;
  if (get_bytes(packet)[0] == kInterFrameByte) {
    get_mutable_bytes(packet)[1] = 0xff;  // refresh_frame_flags
  }
  append_fields(packet, kSuperframeMarker, static_cast<std::uint32_t>(frame.size()),
                kSuperframeMarker);
  return context.check_status(vpx_codec_decode(&context.codec, get_bytes(packet),
                                               static_cast<unsigned>(packet.size()), nullptr, 0));
}

}  // namespace

Vp9Decoder::Vp9Decoder() = default;
Vp9Decoder::~Vp9Decoder() = default;

std::unique_ptr<VpxContext> Vp9Decoder::take_context(const YuvImage& image) {
  const auto position = std::ranges::find_if(
      contexts_, [&](const auto& context) { return context->has_size_of(image); });
  if (position == contexts_.end()) {
    return nullptr;
  }
  std::unique_ptr<VpxContext> context = std::move(*position);
  contexts_.erase(position);
  return context;
}

void Vp9Decoder::keep_context(std::unique_ptr<VpxContext> context) {
  contexts_.push_back(std::move(context));
  const auto count_pixels = [this] {
    std::size_t pixel_count = 0;
    for (const auto& kept_context : contexts_) {
      pixel_count += static_cast<std::size_t>(kept_context->width) * kept_context->height;
    }
    return pixel_count;
  };
  while (contexts_.size() > kMaxContextCount || count_pixels() > kMaxContextPixelCount) {
    contexts_.erase(contexts_.begin());
  }
}

Result<> Vp9Decoder::decode_frame(std::string_view frame, const YuvImage* reference,
                                  YuvImage& output) {
  CHECK(output.width <= YuvImage::kMaxWidth && output.height <= YuvImage::kMaxHeight);
  RETURN_IF_ERROR(validate_frame_header(frame, reference != nullptr, output));
  const bool is_key_frame = get_bytes(frame)[0] == kKeyFrameByte;
  // A context is reused only after a success.
  std::unique_ptr<VpxContext> context = take_context(output);
  if (context == nullptr) {
    context = std::make_unique<VpxContext>(output);
    RETURN_IF_ERROR(
        context->check_status(vpx_codec_dec_init(&context->codec, vpx_codec_vp9_dx(), nullptr, 0)));
    if (!is_key_frame) {
      RETURN_IF_ERROR(decode_packet(*context, make_gray_key_frame(output), packet_));
    }
  }
  if (!is_key_frame) {
    RETURN_IF_ERROR(context->load_reference(*reference));
  }
  RETURN_IF_ERROR(decode_packet(*context, frame, packet_));
  RETURN_IF_ERROR(context->save_reference(output));
  keep_context(std::move(context));
  return {};
}

}  // namespace fleetbrain
