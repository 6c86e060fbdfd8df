#include "policy/images/observation_decoder.h"

#include <gmock/gmock.h>

#include "fixtures/test_image.h"
#include "policy/images/jpeg_decoder.h"

namespace fleetbrain {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class ObservationDecoderTest : public testing::Test {
 protected:
  static Tensor make_jpeg(std::uint32_t seed) {
    Tensor jpeg;
    EXPECT_TRUE(
        JpegEncoder().compress_image(make_test_image("wrist", {32, 48, 3}, seed), 80, jpeg));
    return jpeg;
  }

  static Tensor decode_jpeg(const Tensor& jpeg) {
    Tensor image;
    EXPECT_TRUE(decompress_image(jpeg, image));
    return image;
  }

  static Result<std::size_t> count_bytes(const std::vector<Tensor>& tensors) {
    return ObservationDecoder::count_decoded_bytes(tensors);
  }

  const Tensor jpeg_ = make_jpeg(1);
  ObservationDecoder decoder_{/*max_spare_bytes=*/1 << 20};
};

TEST_F(ObservationDecoderTest, DecodesJpegTensorsAndPassesOpaqueOnes) {
  const Tensor opaque{"overhead", ElementType::kOpaque, {}, jpeg_.data};
  EXPECT_EQ(*count_bytes({jpeg_, opaque}), 32 * 48 * 3 + opaque.data.size());
  EXPECT_THAT(**decoder_.decode_tensors({jpeg_, opaque}), ElementsAre(decode_jpeg(jpeg_), opaque));
}

TEST_F(ObservationDecoderTest, CorruptImageFailsOnlyItsObservation) {
  const Tensor corrupt{"wrist", ElementType::kJpeg, {32, 48, 3}, "no image"};
  const Result<SharedTensors> result = decoder_.decode_tensors({jpeg_, corrupt});
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message,
              HasSubstr("\"wrist\" of shape (32, 48, 3) is not a valid JPEG file"));
  EXPECT_THAT(**decoder_.decode_tensors({jpeg_}), ElementsAre(decode_jpeg(jpeg_)));
}

TEST_F(ObservationDecoderTest, LimitsTheDecodedSizeOfAllImagesOfAnInput) {
  const Tensor large_jpeg{"a", ElementType::kJpeg, {4096, 4096}, "not read"};
  EXPECT_EQ(*count_bytes({large_jpeg, large_jpeg}), kMaxDecodedImageBytes);
  EXPECT_THAT(count_bytes({large_jpeg, large_jpeg, jpeg_}).error().message,
              HasSubstr("expected at most 33554432"));
}

TEST_F(ObservationDecoderTest, OnlyLargeRawArraysNeedADecoder) {
  constexpr std::uint32_t kSize = ObservationDecoder::kMinSharedBytes;
  EXPECT_EQ(*count_bytes({{"a", ElementType::kUint8, {kSize}, std::string(kSize, 0)}}), kSize);
  EXPECT_EQ(*count_bytes({{"a", ElementType::kUint8, {kSize - 1}, std::string(kSize - 1, 0)}}), 0);
  EXPECT_EQ(*count_bytes({{"a", ElementType::kOpaque, {}, std::string(kSize, 0)}}), 0);
}

TEST_F(ObservationDecoderTest, ReusesMemoryOnlyAfterItsRelease) {
  SharedTensors first = *decoder_.decode_tensors({jpeg_});
  const SharedTensors second = *decoder_.decode_tensors({make_jpeg(2)});
  EXPECT_THAT(*first, ElementsAre(decode_jpeg(jpeg_)));
  const void* address = first->at(0).data.data();
  first.reset();
  const SharedTensors third = *decoder_.decode_tensors({make_jpeg(3)});
  EXPECT_EQ(third->at(0).data.data(), address);
  EXPECT_THAT(*second, ElementsAre(decode_jpeg(make_jpeg(2))));
  EXPECT_THAT(*third, ElementsAre(decode_jpeg(make_jpeg(3))));
}

}  // namespace
}  // namespace fleetbrain
