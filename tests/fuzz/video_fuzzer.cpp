// Passes changed frames to a decoder that other streams use. Its result must be that of a decoder
// with other pixels in its buffers, and the next stream must still decode.

#include "fixtures/test_video.h"
#include "fuzz/input_reader.h"
#include "video/video_decoder.h"

namespace fleetbrain {
namespace {

constexpr std::size_t kHashBytes = 8;

struct FuzzStream {
  explicit FuzzStream(int scene_index) {
    VideoEncoder encoder;
    const std::vector<std::uint32_t> shape = {21, 70, 3};
    frames[0] = encode_test_frame(encoder, {render_scene(shape, 0, scene_index)}, nullptr);
    frames[1] = encode_test_frame(encoder, {render_scene(shape, 1, scene_index)}, get_reference());
  }

  [[nodiscard]] const Picture* get_reference() const { return frames[0].video.picture.get(); }
  [[nodiscard]] const YuvImage& get_reference_image() const {
    return dynamic_cast<const VideoPicture&>(*get_reference()).images[0];
  }

  std::array<TestFrame, 2> frames;  // A key frame, and one that refers to it.
};

// Returns the pixels, or an empty string after an error. Decodes a frame of `own_stream` before.
std::string decode_after(Vp9Decoder& decoder, const FuzzStream& own_stream, std::string_view frame,
                         const YuvImage& reference) {
  YuvImage image = reference;
  const std::string_view own_frame = own_stream.frames[1].tensors[0].data;
  CHECK(
      decoder.decode_frame(own_frame.substr(kHashBytes), &own_stream.get_reference_image(), image));
  CHECK(image.planes ==
        dynamic_cast<const VideoPicture&>(*own_stream.frames[1].video.picture).images[0].planes);
  return decoder.decode_frame(frame, &reference, image) ? image.planes : "";
}

void fuzz_video(InputReader input) {
  static const std::array streams = {FuzzStream(0), FuzzStream(1), FuzzStream(2)};
  static std::array<Vp9Decoder, 2> decoders;
  static VideoDecoder video_decoder;
  // libvpx has no coverage instrumentation, so an input is a list of changes to a valid frame.
  const std::uint8_t flags = input.read_byte();
  const TestFrame& original = streams[0].frames[flags & 1];
  Tensor video = original.tensors[0];
  if ((flags & 2) != 0) {
    video.data.resize(input.read_byte());
  }
  if ((flags & 12) == 12) {
    video.shape = {input.read_byte(), input.read_byte(), input.read_byte() % 4U};
  }
  for (int count = flags >> 4; count > 0; --count) {
    const std::size_t offset = input.read_byte();
    if (offset < video.data.size()) {
      video.data[offset] = static_cast<char>(input.read_byte());
    }
  }
  video.data += input.get_remainder();

  const std::string frame = video.data.substr(std::min(kHashBytes, video.data.size()));
  const YuvImage& reference = streams[0].get_reference_image();
  CHECK(decode_after(decoders[0], streams[1], frame, reference) ==
        decode_after(decoders[1], streams[2], frame, reference));
  VideoPicture picture;
  Tensor image;
  if (video_decoder.decode_image(video, streams[0].get_reference(), picture, image)) {
    CHECK(image.data.size() == parse_image_layout(image)->get_byte_count());
    CHECK(picture.images[0].planes ==
          dynamic_cast<const VideoPicture&>(*original.video.picture).images[0].planes);
  }
}

}  // namespace
}  // namespace fleetbrain

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  fleetbrain::fuzz_video({data, size});
  return 0;
}
