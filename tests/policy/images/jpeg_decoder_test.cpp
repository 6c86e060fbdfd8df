#include "policy/images/jpeg_decoder.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <turbojpeg.h>

#include "fixtures/test_image.h"
#include "protocol/conversion.h"

namespace fleetbrain {
namespace {

using Shape = std::vector<std::uint32_t>;
using testing::HasSubstr;

constexpr std::string_view kScanMarker = "\xFF\xDA";
constexpr std::string_view kEndMarker = "\xFF\xD9";

Tensor make_progressive_jpeg() {
  const Tensor image = make_test_image("wrist", {32, 48, 3});
  auto size = tjBufSize(48, 32, TJSAMP_420);
  Tensor jpeg{image.name, ElementType::kJpeg, image.shape, std::string(size, 0)};
  auto* file = reinterpret_cast<unsigned char*>(jpeg.data.data());
  const std::unique_ptr<void, int (*)(tjhandle)> compressor(tjInitCompress(), tjDestroy);
  EXPECT_EQ(tjCompress2(compressor.get(), reinterpret_cast<const unsigned char*>(image.data.data()),
                        48, 0, 32, TJPF_RGB, &file, &size, TJSAMP_420, 80,
                        TJFLAG_NOREALLOC | TJFLAG_PROGRESSIVE),
            0);
  jpeg.data.resize(size);
  return jpeg;
}

double compute_mean_error(const Tensor& image, const Tensor& decoded) {
  double sum = 0;
  for (std::size_t index = 0; index < image.data.size(); ++index) {
    sum += std::abs(static_cast<std::uint8_t>(image.data[index]) -
                    static_cast<std::uint8_t>(decoded.data.at(index)));
  }
  return sum / static_cast<double>(image.data.size());
}

TEST(JpegDecoderTest, RestoresEveryLayout) {
  JpegEncoder encoder;
  Tensor jpeg;
  Tensor decoded;
  for (const Shape& shape : {Shape{45, 67, 3},
                             {3, 45, 67},
                             {45, 67},
                             {45, 67, 1},
                             {1, 45, 67},
                             {1, 1},
                             {1, 45, 67, 3},
                             {4, 45, 67, 3},
                             {2, 2, 3, 45, 67},
                             {3, 45, 67, 1}}) {
    const Tensor image = make_test_image("wrist", shape);
    ASSERT_TRUE(encoder.compress_image(image, 90, jpeg));
    EXPECT_TRUE(validate_tensor(jpeg));
    ASSERT_TRUE(decompress_image(jpeg, decoded));
    EXPECT_LT(compute_mean_error(image, decoded), 5) << testing::PrintToString(shape);
    decoded.data = image.data;
    EXPECT_EQ(decoded, image);
  }
}

TEST(JpegDecoderTest, PlanarImageIsTheSamePictureAsTheInterleavedOne) {
  JpegEncoder encoder;
  Tensor planar;
  Tensor interleaved;
  ASSERT_TRUE(encoder.compress_image({"a", ElementType::kUint8, {2, 3, 1, 2}, "01abWX23cdYZ"}, 100,
                                     planar));
  ASSERT_TRUE(encoder.compress_image({"a", ElementType::kUint8, {2, 2, 3}, "0aW1bX2cY3dZ"}, 100,
                                     interleaved));
  EXPECT_EQ(planar.data, interleaved.data);
}

TEST(JpegDecoderTest, RefusesShapesThatAreNoImage) {
  for (const Shape& shape : {Shape{},
                             {8},
                             {8, 8, 4},
                             {2, 8, 8, 4},
                             {200, 400, 8, 3},
                             {65500, 65500, 65500, 8, 3},
                             {0, 8},
                             {8, 65501},
                             {~0U, 8}}) {
    const Result<> result = validate_tensor({"wrist", ElementType::kJpeg, shape, "x"});
    ASSERT_FALSE(result) << testing::PrintToString(shape);
    EXPECT_THAT(result.error().message, HasSubstr("image \"wrist\" of shape ("));
  }
}

TEST(JpegDecoderTest, RefusesEveryTruncationOfThePixelsAndAnotherSize) {
  JpegEncoder encoder;
  Tensor jpeg;
  Tensor decoded;
  ASSERT_TRUE(encoder.compress_image(make_test_image("wrist", {32, 48, 3}), 80, jpeg));
  jpeg.data.resize(jpeg.data.size() - kEndMarker.size());
  for (Tensor truncated = jpeg; !truncated.data.empty();) {
    truncated.data.pop_back();
    EXPECT_FALSE(decompress_image(truncated, decoded)) << truncated.data.size();
  }
  EXPECT_TRUE(decompress_image(jpeg, decoded));
  jpeg.shape = {16, 24, 3};
  EXPECT_THAT(decompress_image(jpeg, decoded).error().message, HasSubstr("height=32 and width=48"));
}

TEST(JpegDecoderTest, CameraDeviationsChangeNoPixel) {
  Tensor jpeg;
  Tensor expected;
  ASSERT_TRUE(JpegEncoder().compress_image(make_test_image("wrist", {32, 48, 3}), 80, jpeg));
  ASSERT_TRUE(decompress_image(jpeg, expected));
  const std::size_t table_offset = jpeg.data.find("\xFF\xC4");
  const std::size_t scan_offset = jpeg.data.find(kScanMarker);
  const std::size_t end_offset = jpeg.data.rfind(kEndMarker);
  const std::string padding(20, 0);
  const struct {
    const char* name;
    std::size_t offset;
    std::size_t removed_byte_count;
    std::string inserted_bytes;
  } cases[] = {{"padding between segments", scan_offset, 0, padding},
               {"padding before the end marker", end_offset, 0, padding},
               {"padding after the end marker", jpeg.data.size(), 0, padding},
               {"no end marker", end_offset, 2, ""},
               {"no Huffman tables", table_offset, scan_offset - table_offset, ""},
               {"JFIF version 2", jpeg.data.find("JFIF") + 5, 1, "\x02"},
               {"no spectral range", scan_offset + 12, 1, std::string(1, 0)}};
  for (const auto& [name, offset, removed_byte_count, inserted_bytes] : cases) {
    Tensor variant = jpeg;
    variant.data.replace(offset, removed_byte_count, inserted_bytes);
    Tensor decoded;
    EXPECT_TRUE(decompress_image(variant, decoded) && decoded == expected) << name;
  }
}

TEST(JpegDecoderTest, PaddingDoesNotHideMissingPixels) {
  Tensor jpeg;
  Tensor decoded;
  ASSERT_TRUE(JpegEncoder().compress_image(make_test_image("wrist", {32, 48, 3}), 80, jpeg));
  jpeg.data.insert(jpeg.data.find(kScanMarker), 20, 0);
  const std::string truncated = jpeg.data.substr(0, jpeg.data.size() - 100);
  for (const std::string& suffix : {std::string(kEndMarker), std::string(10'000, 0)}) {
    jpeg.data = truncated + suffix;
    EXPECT_FALSE(decompress_image(jpeg, decoded)) << suffix.size();
  }
}

TEST(JpegDecoderTest, RefusesPaddingThatIsDecodedAsPixels) {
  Tensor jpeg;
  Tensor decoded;
  ASSERT_TRUE(JpegEncoder().compress_image(make_test_image("wrist", {96, 96, 3}), 80, jpeg));
  for (const char value : {'\x00', '\x55', '\xAA'}) {
    Tensor truncated = jpeg;
    truncated.data.resize((jpeg.data.find(kScanMarker) + jpeg.data.size()) / 2);
    truncated.data.append(1 << 16, value).append(kEndMarker);
    const Result<> result = decompress_image(truncated, decoded);
    ASSERT_FALSE(result) << static_cast<int>(value);
    EXPECT_THAT(result.error().message, HasSubstr("padding in place of pixel data"));
  }
  EXPECT_TRUE(decompress_image(jpeg, decoded));
}

TEST(JpegDecoderTest, AcceptsUniformImageWithPadding) {
  const Tensor image{"wrist", ElementType::kUint8, {256, 256}, std::string(1 << 16, '\x80')};
  Tensor standard;
  ASSERT_TRUE(JpegEncoder().compress_image(image, 80, standard));
  // With optimized tables, each of the 1,024 blocks is two zero bits.
  Tensor optimized = standard;
  const std::size_t scan_offset = optimized.data.find(kScanMarker);
  optimized.data.resize(scan_offset + 10);
  optimized.data.append(256, 0).append(kEndMarker);
  for (const char table_id : {'\x00', '\x10'}) {
    optimized.data.insert(scan_offset,
                          std::string{'\xFF', '\xC4', 0, 20, table_id, 1} + std::string(16, 0));
  }
  for (const Tensor& jpeg : {standard, optimized}) {
    for (int value = 0; value < 256; ++value) {
      Tensor padded = jpeg;
      padded.data.insert(padded.data.rfind(kEndMarker), 500, static_cast<char>(value));
      Tensor decoded;
      EXPECT_TRUE(decompress_image(padded, decoded) && decoded == image) << value;
    }
  }
}

TEST(JpegDecoderTest, RefusesSurplusScanData) {
  Tensor jpeg;
  Tensor decoded;
  ASSERT_TRUE(JpegEncoder().compress_image(make_test_image("wrist", {32, 48, 3}), 80, jpeg));
  const std::size_t end_offset = jpeg.data.rfind(kEndMarker);
  for (const std::size_t padding_size : {0, 500}) {
    Tensor corrupt = jpeg;
    corrupt.data.insert(end_offset,
                        jpeg.data.substr(end_offset - 40, 40) + std::string(padding_size, 0));
    const Result<> result = decompress_image(corrupt, decoded);
    ASSERT_FALSE(result) << padding_size;
    EXPECT_THAT(result.error().message, HasSubstr("extraneous bytes"));
  }
  EXPECT_TRUE(decompress_image(jpeg, decoded));
}

// Returns a 256 x 16 image of 16 equal restart intervals, with `padding` before each restart
// marker.
Tensor make_jpeg_with_restarts(const std::string& padding) {
  Tensor jpeg;
  EXPECT_TRUE(JpegEncoder().compress_image(make_test_image("wrist", {16, 16}), 80, jpeg));
  const std::size_t data_offset = jpeg.data.find(kScanMarker) + 10;
  jpeg.data.resize(jpeg.data.size() - kEndMarker.size());
  const std::string interval = jpeg.data.substr(data_offset);
  for (int index = 0; index < 15; ++index) {
    jpeg.data.append(padding)
        .append({'\xFF', static_cast<char>(0xD0 + index % 8)})
        .append(interval);
  }
  jpeg.data += kEndMarker;
  jpeg.data.insert(jpeg.data.find(kScanMarker), std::string{'\xFF', '\xDD', 0, 4, 0, 4});
  jpeg.data.replace(jpeg.data.find("\xFF\xC0") + 5, 2, std::string{1, 0});
  jpeg.shape = {256, 16};
  return jpeg;
}

TEST(JpegDecoderTest, AcceptsOnlyConstantPaddingBeforeRestartMarkers) {
  Tensor expected;
  Tensor decoded;
  ASSERT_TRUE(decompress_image(make_jpeg_with_restarts(""), expected));
  for (std::size_t size = 1; size < 20; ++size) {
    for (const char value : {'\x00', '\x55', '\xFF'}) {
      EXPECT_TRUE(decompress_image(make_jpeg_with_restarts(std::string(size, value)), decoded) &&
                  decoded == expected)
          << size << " bytes of " << static_cast<int>(value);
    }
  }
  EXPECT_FALSE(decompress_image(make_jpeg_with_restarts("0123456789abcdef"), decoded));
}

TEST(JpegDecoderTest, ProgressiveFileNeedsAllItsScans) {
  Tensor jpeg = make_progressive_jpeg();
  Tensor decoded;
  EXPECT_TRUE(decompress_image(jpeg, decoded));
  jpeg.data.resize(jpeg.data.rfind(kScanMarker));
  EXPECT_FALSE(decompress_image(jpeg, decoded));
}

TEST(JpegDecoderTest, LimitsTheScanCountAndRefusesArithmeticCoding) {
  Tensor jpeg = make_progressive_jpeg();
  const std::size_t scan_offset = jpeg.data.find(kScanMarker);
  std::string scan =
      jpeg.data.substr(scan_offset, jpeg.data.find("\xFF\xC4", scan_offset) - scan_offset);
  scan[13] = 0;  // Without successive approximation, a scan may be repeated.
  jpeg.data.replace(scan_offset, std::string::npos, kEndMarker);
  Tensor decoded;
  for (int scan_count = 1; scan_count <= kMaxJpegScanCount; ++scan_count) {
    jpeg.data.insert(scan_offset, scan);
    EXPECT_TRUE(decompress_image(jpeg, decoded)) << scan_count;
  }
  jpeg.data.insert(scan_offset, scan);
  EXPECT_THAT(decompress_image(jpeg, decoded).error().message, HasSubstr("more than 20 scans"));
  jpeg.data.replace(jpeg.data.find("\xFF\xC2"), 2, "\xFF\xCA");
  EXPECT_THAT(decompress_image(jpeg, decoded).error().message, HasSubstr("arithmetic coding"));
}

TEST(JpegDecoderTest, CorruptByteGivesAnErrorOrAnArrayOfTheDeclaredShape) {
  JpegEncoder encoder;
  Tensor jpeg;
  ASSERT_TRUE(encoder.compress_image(make_test_image("wrist", {3, 32, 48}), 80, jpeg));
  for (std::size_t index = 0; index < jpeg.data.size(); ++index) {
    for (const char value : {'\x00', '\x41', '\xC2', '\xFF'}) {
      Tensor corrupt = jpeg;
      corrupt.data[index] = value;
      Tensor decoded;
      EXPECT_TRUE(!decompress_image(corrupt, decoded) ||
                  (decoded.shape == jpeg.shape && validate_tensor(decoded)));
    }
  }
}

// Expected to fail: a changed quantization step gives a valid file of another image.
TEST(JpegKnownIssueTest, DamageThatLeavesAValidFileIsAccepted) {
  const Tensor image = make_test_image("wrist", {32, 48, 3});
  Tensor jpeg;
  ASSERT_TRUE(JpegEncoder().compress_image(image, 80, jpeg));
  // The first step follows the marker, the segment's length and the table's number.
  jpeg.data.at(jpeg.data.find("\xFF\xDB") + 5) ^= 0x40;
  Tensor decoded;
  const bool is_damaged =
      decompress_image(jpeg, decoded) && compute_mean_error(image, decoded) > 20;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_damaged) << "damaged frame", "damaged frame");
}

}  // namespace
}  // namespace fleetbrain
