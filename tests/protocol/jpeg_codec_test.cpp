#include "protocol/jpeg_codec.h"

#include <gmock/gmock.h>

#include "fixtures/test_image.h"
#include "protocol/conversion.h"

namespace fleetbrain {
namespace {

using Shape = std::vector<std::uint32_t>;
using testing::HasSubstr;

double compute_mean_error(const Tensor& image, const Tensor& decoded) {
  double sum = 0;
  for (std::size_t index = 0; index < image.data.size(); ++index) {
    sum += std::abs(static_cast<std::uint8_t>(image.data[index]) -
                    static_cast<std::uint8_t>(decoded.data.at(index)));
  }
  return sum / static_cast<double>(image.data.size());
}

TEST(JpegCodecTest, RestoresEveryLayout) {
  JpegCodec codec;
  Tensor jpeg;
  Tensor decoded;
  for (const Shape& shape :
       {Shape{45, 67, 3}, {3, 45, 67}, {45, 67}, {45, 67, 1}, {1, 45, 67}, {1, 1}}) {
    const Tensor image = make_test_image("wrist", shape);
    ASSERT_TRUE(codec.compress_image(image, 90, jpeg));
    EXPECT_TRUE(validate_tensor(jpeg));
    ASSERT_TRUE(codec.decompress_image(jpeg, decoded));
    EXPECT_LT(compute_mean_error(image, decoded), 5) << testing::PrintToString(shape);
    decoded.data = image.data;
    EXPECT_EQ(decoded, image);
  }
}

TEST(JpegCodecTest, PlanarImageIsTheSamePictureAsTheInterleavedOne) {
  JpegCodec codec;
  Tensor planar;
  Tensor interleaved;
  ASSERT_TRUE(
      codec.compress_image({"a", ElementType::kUint8, {3, 2, 2}, "0123abcdWXYZ"}, 100, planar));
  ASSERT_TRUE(codec.compress_image({"a", ElementType::kUint8, {2, 2, 3}, "0aW1bX2cY3dZ"}, 100,
                                   interleaved));
  EXPECT_EQ(planar.data, interleaved.data);
}

TEST(JpegCodecTest, RefusesShapesThatAreNoImage) {
  for (const Shape& shape : {Shape{}, {8}, {8, 8, 4}, {1, 3, 8, 8}, {0, 8}, {8, 65501}, {~0U, 8}}) {
    const Result<> result = validate_tensor({"wrist", ElementType::kJpeg, shape, "x"});
    ASSERT_FALSE(result) << testing::PrintToString(shape);
    EXPECT_THAT(result.error().message, HasSubstr("image \"wrist\" of shape ("));
  }
}

TEST(JpegCodecTest, RefusesEveryTruncationAndAnotherSize) {
  JpegCodec codec;
  Tensor jpeg;
  Tensor decoded;
  ASSERT_TRUE(codec.compress_image(make_test_image("wrist", {32, 48, 3}), 80, jpeg));
  for (Tensor truncated = jpeg; !truncated.data.empty();) {
    truncated.data.pop_back();
    EXPECT_FALSE(codec.decompress_image(truncated, decoded)) << truncated.data.size();
  }
  EXPECT_TRUE(codec.decompress_image(jpeg, decoded));
  jpeg.shape = {16, 24, 3};
  EXPECT_THAT(codec.decompress_image(jpeg, decoded).error().message,
              HasSubstr("height=32 and width=48"));
}

TEST(JpegCodecTest, CorruptByteGivesAnErrorOrAnArrayOfTheDeclaredShape) {
  JpegCodec codec;
  Tensor jpeg;
  ASSERT_TRUE(codec.compress_image(make_test_image("wrist", {3, 32, 48}), 80, jpeg));
  for (std::size_t index = 0; index < jpeg.data.size(); ++index) {
    for (const char value : {'\x00', '\x41', '\xC2', '\xFF'}) {
      Tensor corrupt = jpeg;
      corrupt.data[index] = value;
      Tensor decoded;
      EXPECT_TRUE(!codec.decompress_image(corrupt, decoded) ||
                  (decoded.shape == jpeg.shape && validate_tensor(decoded)));
    }
  }
}

}  // namespace
}  // namespace fleetbrain
