#include "video/video_decoder.h"

#include <gmock/gmock.h>

#include "fixtures/test_video.h"

namespace fleetbrain {
namespace {

using testing::HasSubstr;

constexpr std::size_t kHashBytes = 8;

// A key frame, and a frame that refers to it.
struct TestStream {
  explicit TestStream(int scene_index, const std::vector<std::uint32_t>& shape = {48, 64, 3}) {
    VideoEncoder encoder;
    TestFrame frame = encode_test_frame(encoder, {render_scene(shape, 0, scene_index)}, nullptr);
    key_frame = frame.tensors.at(0);
    reference = frame.video.picture;
    frame = encode_test_frame(encoder, {render_scene(shape, 1, scene_index)}, reference.get());
    inter_frame = frame.tensors.at(0);
  }

  Tensor key_frame;
  SharedPicture reference;
  Tensor inter_frame;
};

class VideoDecoderTest : public testing::Test {
 protected:
  Result<Tensor> decode_image(const Tensor& video, const SharedPicture& reference) {
    VideoPicture picture;
    Tensor image;
    RETURN_IF_ERROR(decoder_.decode_image(video, reference.get(), picture, image));
    return image;
  }

  std::string get_refusal(const Tensor& video, const SharedPicture& reference) {
    const Result<Tensor> image = decode_image(video, reference);
    return image ? "" : image.error().message;
  }

  const TestStream stream_{0};
  const TestStream other_stream_{1};
  VideoDecoder decoder_;
};

TEST_F(VideoDecoderTest, StreamsOfManySizesShareOneDecoder) {
  std::vector<TestStream> streams;
  streams.reserve(12);
  for (std::uint32_t index = 0; index < 12; ++index) {
    streams.emplace_back(index, std::vector<std::uint32_t>{16 + index / 2 * 8, 32, 3});
  }
  for (int round = 0; round < 2; ++round) {
    for (const TestStream& stream : streams) {
      EXPECT_EQ(get_refusal(stream.inter_frame, stream.reference), "");
    }
  }
}

TEST_F(VideoDecoderTest, HashRejectsAnotherRobotsReference) {
  EXPECT_THAT(get_refusal(stream_.inter_frame, other_stream_.reference),
              HasSubstr("does not decode to the picture that the robot has encoded"));
}

TEST_F(VideoDecoderTest, InterFrameNeedsAReferenceOfItsSize) {
  ASSERT_TRUE(decode_image(stream_.key_frame, nullptr));
  EXPECT_THAT(get_refusal(stream_.inter_frame, nullptr), HasSubstr("needs a reference"));
  EXPECT_THAT(get_refusal(stream_.inter_frame, TestStream(0, {8, 8}).reference),
              HasSubstr("needs a reference"));
}

TEST_F(VideoDecoderTest, NoReferenceSlotKeepsTheEarlierStream) {
  for (int slot = 0; slot < 8; ++slot) {
    ASSERT_TRUE(decode_image(other_stream_.key_frame, nullptr));
    ASSERT_TRUE(decode_image(other_stream_.inter_frame, other_stream_.reference));
    Tensor frame = stream_.inter_frame;
    char& first_slot = frame.data.at(kHashBytes + 2);
    first_slot = static_cast<char>((first_slot & 0x1f) | slot << 5);
    EXPECT_EQ(get_refusal(frame, stream_.reference), "") << slot;
  }
}

TEST_F(VideoDecoderTest, RefusesHeadersThatChooseTheSizeOrShowAnotherPicture) {
  Tensor frame = stream_.key_frame;
  frame.data.at(kHashBytes + 5) = '\xff';  // The width.
  EXPECT_THAT(get_refusal(frame, nullptr), HasSubstr("that size"));
  frame = stream_.inter_frame;
  frame.data.at(kHashBytes + 3) &= ~0x08;
  EXPECT_THAT(get_refusal(frame, stream_.reference), HasSubstr("size of its reference"));
  // show_existing_frame, a hidden frame, a frame that inherits probabilities, and profile 1.
  for (const char first_byte : {'\x88', '\x85', '\x86', '\xa7'}) {
    frame = stream_.inter_frame;
    frame.data.at(kHashBytes) = first_byte;
    EXPECT_THAT(get_refusal(frame, stream_.reference), HasSubstr("not error-resilient VP9"));
  }
}

TEST_F(VideoDecoderTest, AppendedFrameIsNotDecoded) {
  const Tensor expected = *decode_image(stream_.key_frame, nullptr);
  Tensor frame = stream_.key_frame;
  frame.data += TestStream(1, {64, 96}).key_frame.data.substr(kHashBytes);
  EXPECT_EQ(*decode_image(frame, nullptr), expected);
}

TEST_F(VideoDecoderTest, DamagedFrameNeverGivesOtherPixelsOrAffectsAnotherStream) {
  for (const Tensor& frame : {stream_.key_frame, stream_.inter_frame}) {
    const Tensor expected = *decode_image(frame, stream_.reference);
    std::size_t refusal_count = 0;
    const std::size_t size = std::min<std::size_t>(frame.data.size(), 120);
    for (std::size_t offset = 0; offset < size; ++offset) {
      Tensor changed_frame = frame;
      changed_frame.data[offset] = static_cast<char>(frame.data[offset] ^ 1 << offset % 8);
      Tensor truncated_frame = frame;
      truncated_frame.data.resize(offset);
      for (const Tensor& damaged_frame : {changed_frame, truncated_frame}) {
        const Result<Tensor> image = decode_image(damaged_frame, stream_.reference);
        refusal_count += image ? 0 : 1;
        ASSERT_TRUE(!image || *image == expected) << offset;
        ASSERT_EQ(get_refusal(other_stream_.inter_frame, other_stream_.reference), "") << offset;
      }
    }
    EXPECT_GT(refusal_count, size * 3 / 2);
  }
}

}  // namespace
}  // namespace fleetbrain
