#include "robot/observation/image_compressor.h"

#include <gmock/gmock.h>

#include "fixtures/test_image.h"

namespace fleetbrain {
namespace {

class ImageCompressorTest : public testing::Test {
 protected:
  int compress_frame(std::size_t byte_budget) {
    tensors_ = {make_test_image("wrist", {120, 160, 3}, ++frame_count_),
                make_test_image("mask", {20, 50}),
                make_test_image("overhead", {3, 120, 160}, frame_count_)};
    return *compressor_.compress_images(tensors_, byte_budget, images_);
  }
  [[nodiscard]] std::size_t get_sent_bytes() const {
    return images_.at(0).data.size() + tensors_[1].data.size() + images_.at(1).data.size();
  }

  ImageCompressor compressor_{{{"wrist", "overhead"}, /*min_quality=*/20, /*max_quality=*/95}};
  std::uint32_t frame_count_ = 0;
  std::vector<Tensor> tensors_;
  std::vector<Tensor> images_;
};

TEST_F(ImageCompressorTest, FitsEachBudgetAtOnceAndFillsItWithinFiveFrames) {
  for (const std::size_t byte_budget : {12000, 9000, 20000, 7500, 15000}) {
    for (int frame = 0; frame < 20; ++frame) {
      const int quality = compress_frame(byte_budget);
      EXPECT_LE(get_sent_bytes(), byte_budget);
      EXPECT_GE(get_sent_bytes(), frame < 5 || quality == 95 ? 0 : byte_budget * 85 / 100);
    }
  }
  EXPECT_LE(compressor_.get_pass_count(), frame_count_ * 12 / 10);
}

TEST_F(ImageCompressorTest, QualityLimitsOverrideTheBudget) {
  EXPECT_EQ(compress_frame(0), 95);
  EXPECT_EQ(compress_frame(1), 20);
  EXPECT_EQ(compress_frame(3000), 20);
  EXPECT_EQ(compress_frame(100000), 95);
}

TEST_F(ImageCompressorTest, LeavesImagesRawIfTheyFit) {
  constexpr std::size_t kRawBytes = 2 * 120 * 160 * 3 + 1000;
  EXPECT_EQ(compress_frame(kRawBytes - 1), 95);
  EXPECT_EQ(compress_frame(kRawBytes), 0);
  EXPECT_TRUE(images_.empty());
}

TEST_F(ImageCompressorTest, CompressesAnImageThatFitsItsBudgetButNoRequest) {
  tensors_ = {make_test_image("wrist", {720, 1280, 3})};
  EXPECT_EQ(*compressor_.compress_images(tensors_, 4 << 20, images_), 95);
}

TEST_F(ImageCompressorTest, RefusesANamedTensorOfAnotherTypeAtAnyBudget) {
  tensors_ = {{"wrist", ElementType::kUint16, {2, 2}, "12345678"}};
  EXPECT_THAT(compressor_.compress_images(tensors_, 1000, images_).error().message,
              testing::HasSubstr("\"wrist\" of shape (2, 2) is not an array of uint8"));
}

TEST(JpegOptionsTest, QualitiesAreOrderedAndFrom1To100) {
  EXPECT_TRUE(validate_image_options({.jpeg = {{}, 1, 100}}));
  EXPECT_TRUE(validate_image_options({.jpeg = {{}, 70, 70}}));
  EXPECT_FALSE(validate_image_options({.jpeg = {{}, 0, 100}}));
  EXPECT_FALSE(validate_image_options({.jpeg = {{}, 1, 101}}));
  EXPECT_FALSE(validate_image_options({.jpeg = {{}, 71, 70}}));
  EXPECT_FALSE(validate_image_options({.video = {{"wrist"}, 71, 70}}));
  EXPECT_FALSE(validate_image_options({.jpeg = {{"wrist"}}, .video = {{"overhead"}}}));
}

}  // namespace
}  // namespace fleetbrain
