#include "video/video_encoder.h"

#include <gmock/gmock.h>
#include <turbojpeg.h>

#include "fixtures/test_video.h"
#include "support/common/bytes.h"
#include "video/video_decoder.h"

namespace fleetbrain {
namespace {

using testing::HasSubstr;

class VideoEncoderTest : public testing::Test {
 protected:
  // The encoder's picture serves as the decoder's, since the hash shows that they are equal.
  std::vector<Tensor> decode_frame(const TestFrame& frame, const SharedPicture& reference) {
    VideoPicture picture;
    std::vector<Tensor> images;
    for (const Tensor& tensor : frame.tensors) {
      const Result<> result =
          decoder_->decode_image(tensor, reference.get(), picture, images.emplace_back());
      EXPECT_TRUE(result) << result.error().message;
    }
    return images;
  }

  const std::vector<std::uint32_t> shape_ = {96, 128, 3};
  VideoEncoder encoder_;
  std::optional<VideoDecoder> decoder_{std::in_place};
};

TEST_F(VideoEncoderTest, EveryLayoutAndSizeSurvivesAKeyFrameAndAnInterFrame) {
  const std::vector<std::vector<std::uint32_t>> shapes = {
      {1, 1},         {7, 5, 1},   {33, 47, 3}, {3, 33, 47},  {2, 3, 21, 30},
      {2, 21, 30, 3}, {8, 448, 3}, {8, 449, 3}, {9, 4096, 1}, {16384, 2, 1}};
  for (const auto& shape : shapes) {
    SharedPicture reference;
    for (int index = 0; index < 2; ++index) {
      const Tensor image = render_scene(shape, index);
      SCOPED_TRACE(format_shape(image));
      const TestFrame frame = encode_test_frame(encoder_, {image}, reference.get(), 98);
      EXPECT_EQ(frame.video.is_key_frame, index == 0);
      decoder_.emplace();
      const Tensor decoded = decode_frame(frame, reference).at(0);
      EXPECT_EQ(decoded.name, image.name);
      EXPECT_EQ(decoded.element_type, ElementType::kUint8);
      EXPECT_GT(compute_psnr(decoded, image), 36);
      reference = frame.video.picture;
    }
  }
}

TEST_F(VideoEncoderTest, HasAboutTheErrorOfJpegWithAThirdOfTheBytes) {
  for (const int quality : {30, 50, 75, 90}) {
    SharedPicture reference;
    TestFrame frame;
    Tensor image;
    Tensor decoded;
    for (int index = 0; index < 8; ++index) {
      image = render_scene(shape_, index);
      frame = encode_test_frame(encoder_, {image}, reference.get(), quality);
      decoded = decode_frame(frame, reference).at(0);
      reference = frame.video.picture;
    }
    const double video_psnr = compute_psnr(decoded, image);
    Tensor jpeg;
    ASSERT_TRUE(JpegEncoder().compress_image(image, quality, jpeg));
    const std::unique_ptr<void, int (*)(tjhandle)> handle(tjInitDecompress(), tjDestroy);
    ASSERT_EQ(tjDecompress2(handle.get(), get_bytes(jpeg.data), jpeg.data.size(),
                            get_mutable_bytes(decoded.data), 0, 0, 0, TJPF_RGB, 0),
              0);
    EXPECT_EQ(frame.video.quality, quality);
    // The quantizers are calibrated on cameras. Sine waves favor JPEG by 2 dB.
    EXPECT_NEAR(video_psnr, compute_psnr(decoded, image) - 1, 1.5) << quality;
    EXPECT_LT(3 * frame.byte_count, jpeg.data.size()) << quality;
  }
}

// Longer than libvpx's default interval between key frames.
TEST_F(VideoEncoderTest, LostFramesAndLateConfirmationsCostNoKeyFrame) {
  ASSERT_TRUE(encoder_.start_threads(2));
  std::minstd_rand random(1);
  SharedPicture reference;
  SharedPicture decoded_picture;
  for (int index = 0; index < 300; ++index) {
    const std::vector images = {render_scene({40, 56, 3}, index), render_scene({24, 24}, index, 1),
                                render_scene({40, 56, 3}, index, 2)};
    const TestFrame frame =
        encode_test_frame(encoder_, images, reference.get(), 40 + static_cast<int>(random() % 50));
    ASSERT_EQ(frame.video.is_key_frame, reference == nullptr);
    for (const Tensor& tensor : frame.tensors) {
      ASSERT_EQ((tensor.data.at(8) & 0x04) == 0, reference == nullptr);  // frame_type
    }
    if (random() % 10 < 6) {
      const std::vector<Tensor> decoded = decode_frame(frame, reference);
      for (std::size_t camera = 0; camera < images.size(); ++camera) {
        ASSERT_GT(compute_psnr(decoded.at(camera), images[camera]), 28) << index;
      }
      decoded_picture = frame.video.picture;
    }
    if (random() % 2 == 0) {
      reference = decoded_picture;
    }
  }
}

TEST_F(VideoEncoderTest, EveryFrameMeetsItsBudgetInFewPasses) {
  constexpr int kFrameCount = 60;
  constexpr std::array<std::size_t, 4> kBudgets = {1500, 500, 3000, 900};
  SharedPicture reference;
  std::size_t total_bytes = 0;
  std::size_t total_budget = 0;
  for (int index = 0; index < kFrameCount; ++index) {
    const std::size_t budget = kBudgets.at(index / 15);
    reference = index % 20 == 0 ? nullptr : reference;
    const TestFrame frame = encode_test_frame(encoder_, {render_scene(shape_, index, index / 25)},
                                              reference.get(), 100, budget);
    EXPECT_LE(frame.byte_count, budget) << index;
    EXPECT_LT(frame.video.quality, 100);
    decode_frame(frame, reference);
    reference = frame.video.picture;
    // The quantizer takes several frames to follow a larger budget.
    if (index % 15 >= 8) {
      total_bytes += frame.byte_count;
      total_budget += budget;
    }
  }
  EXPECT_GT(total_bytes, total_budget / 2);
  EXPECT_LT(encoder_.get_pass_count(), kFrameCount * 3 / 2);
}

TEST_F(VideoEncoderTest, ImpossibleBudgetGivesTheSmallestFrame) {
  const TestFrame frame = encode_test_frame(encoder_, {render_scene(shape_, 0)}, nullptr, 90, 1);
  EXPECT_LT(frame.byte_count, 500);
  EXPECT_LT(frame.video.quality, 10);
  EXPECT_LE(encoder_.get_pass_count(), 2);
  decode_frame(frame, nullptr);
}

TEST_F(VideoEncoderTest, AnotherSizeOrCameraGivesAKeyFrame) {
  const Tensor image = render_scene(shape_, 0);
  const SharedPicture reference = encode_test_frame(encoder_, {image}, nullptr).video.picture;
  EXPECT_TRUE(encode_test_frame(encoder_, {image, image}, reference.get()).video.is_key_frame);
  EXPECT_TRUE(
      encode_test_frame(encoder_, {render_scene({8, 8}, 0)}, reference.get()).video.is_key_frame);
  const TestFrame frame = encode_test_frame(encoder_, {image}, reference.get());
  EXPECT_FALSE(frame.video.is_key_frame);
  decode_frame(frame, reference);
}

TEST_F(VideoEncoderTest, RefusesWhatTheDecoderWouldRefuse) {
  std::vector<Tensor> output;
  const Tensor wide_image = render_scene({1, 4097}, 0);
  EXPECT_THAT(
      encoder_.encode_images(std::vector{&wide_image}, 90, 1000, nullptr, output).error().message,
      HasSubstr("4096 columns"));
  const Tensor image = render_scene({1, 1}, 0);
  EXPECT_THAT(
      encoder_.encode_images(std::vector(65, &image), 90, 1000, nullptr, output).error().message,
      HasSubstr("64 video tensors"));
  EXPECT_TRUE(output.empty());
}

}  // namespace
}  // namespace fleetbrain
