#include "policy/images/image_decoding_policy.h"

#include <gmock/gmock.h>

#include "fixtures/test_image.h"
#include "policy/images/jpeg_decoder.h"

namespace fleetbrain {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;
using testing::HasSubstr;
using testing::SizeIs;

constexpr std::uint32_t kRefusedRobotId = 99;

// Answers with the robot's id as the only position.
struct EchoPolicy final : Policy {
  Result<> warm_up() override { return {}; }
  Result<> compute_chunks(std::span<const PolicyInput> inputs,
                          std::span<Trajectory> chunks) override {
    batches.emplace_back(inputs.begin(), inputs.end());
    faults.clear();
    for (std::size_t index = 0; index < inputs.size(); ++index) {
      if (const std::uint32_t robot_id = inputs[index].robot_id.value;
          robot_id == kRefusedRobotId) {
        faults.push_back({index, true, "raised"});
      } else {
        chunks[index].positions.assign(1, static_cast<float>(robot_id));
      }
    }
    return {};
  }
  [[nodiscard]] std::span<const InputFault> get_input_faults() const override { return faults; }

  std::vector<std::vector<PolicyInput>> batches;
  std::vector<InputFault> faults;
};

class ImageDecodingPolicyTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(JpegEncoder().compress_image(make_test_image("wrist", {32, 48, 3}), 80, jpeg_));
  }

  // Returns the position of each chunk, or 0 for an empty one.
  std::vector<float> run_batch(const std::vector<PolicyInput>& inputs) {
    std::vector<Trajectory> chunks(inputs.size());
    EXPECT_TRUE(policy_.compute_chunks(inputs, chunks));
    std::vector<float> positions(chunks.size());
    std::ranges::transform(chunks, positions.begin(), [](const Trajectory& chunk) {
      return chunk.positions.empty() ? 0 : chunk.positions[0];
    });
    return positions;
  }

  static PolicyInput make_input(std::uint32_t robot_id, std::vector<Tensor> tensors) {
    return {.robot_id = RobotId{robot_id}, .tensors = std::move(tensors)};
  }

  Tensor jpeg_;
  const Tensor corrupt_{"wrist", ElementType::kJpeg, {32, 48, 3}, "no image"};
  std::unique_ptr<EchoPolicy> owned_model_ = std::make_unique<EchoPolicy>();
  EchoPolicy& model_ = *owned_model_;
  ImageDecodingPolicy policy_{std::move(owned_model_), kMaxDecodedImageBytes};
};

TEST_F(ImageDecodingPolicyTest, DecodesJpegTensorsAndPassesOpaqueOnes) {
  const Tensor opaque{"overhead", ElementType::kOpaque, {}, jpeg_.data};
  Tensor expected_image;
  ASSERT_TRUE(decompress_image(jpeg_, expected_image));
  EXPECT_THAT(run_batch({make_input(1, {jpeg_, opaque})}), ElementsAre(1));
  EXPECT_THAT(model_.batches.at(0).at(0).tensors, ElementsAre(expected_image, opaque));
}

TEST_F(ImageDecodingPolicyTest, CorruptImageRefusesOnlyItsRobot) {
  EXPECT_THAT(run_batch({make_input(1, {jpeg_}), make_input(2, {corrupt_}), make_input(3, {}),
                         make_input(kRefusedRobotId, {jpeg_}), make_input(5, {jpeg_, corrupt_}),
                         make_input(6, {jpeg_})}),
              ElementsAre(1, 0, 3, 0, 0, 6));
  const auto is_invalid = HasSubstr("\"wrist\" of shape (32, 48, 3) is not a valid JPEG file");
  EXPECT_THAT(std::vector(policy_.get_input_faults().begin(), policy_.get_input_faults().end()),
              ElementsAre(FieldsAre(1, false, is_invalid), FieldsAre(3, true, "raised"),
                          FieldsAre(4, false, is_invalid)));
  EXPECT_THAT(run_batch({make_input(2, {})}), ElementsAre(2));
  EXPECT_TRUE(policy_.get_input_faults().empty());
}

TEST_F(ImageDecodingPolicyTest, LimitsTheDecodedSizeOfAllImagesOfAnInput) {
  const Tensor image{
      "a", ElementType::kUint8, {4096, 4096}, std::string(kMaxDecodedImageBytes / 2, 0)};
  Tensor large_jpeg;
  ASSERT_TRUE(JpegEncoder().compress_image(image, 1, large_jpeg));
  EXPECT_THAT(run_batch({make_input(1, {large_jpeg, large_jpeg, jpeg_})}), ElementsAre(0));
  EXPECT_THAT(policy_.get_input_faults()[0].message, HasSubstr("expected at most 33554432"));
  EXPECT_TRUE(model_.batches.empty());
  EXPECT_THAT(run_batch({make_input(1, {large_jpeg, large_jpeg})}), ElementsAre(1));
}

TEST_F(ImageDecodingPolicyTest, SplitsABatchThatExceedsTheBudget) {
  auto owned_model = std::make_unique<EchoPolicy>();
  const EchoPolicy& model = *owned_model;
  policy_ = ImageDecodingPolicy(std::move(owned_model), 2 * 32 * 48 * 3);
  EXPECT_THAT(run_batch({make_input(1, {jpeg_}), make_input(2, {jpeg_, jpeg_, jpeg_}),
                         make_input(3, {jpeg_}), make_input(4, {jpeg_, jpeg_}),
                         make_input(kRefusedRobotId, {jpeg_}), make_input(6, {jpeg_})}),
              ElementsAre(1, 0, 3, 4, 0, 6));
  EXPECT_THAT(model.batches, ElementsAre(SizeIs(2), SizeIs(1), SizeIs(2)));
  EXPECT_THAT(std::vector(policy_.get_input_faults().begin(), policy_.get_input_faults().end()),
              ElementsAre(FieldsAre(1, false, HasSubstr("memory limit allows a worker 9216")),
                          FieldsAre(4, true, "raised")));
}

TEST(ImageBudgetTest, WorkersShareAFractionOfTheMemoryLimit) {
  EXPECT_EQ(compute_image_budget(512 << 20, 1), 16 << 20);
  EXPECT_EQ(compute_image_budget(512 << 20, 4), 4 << 20);
  EXPECT_EQ(compute_image_budget(SIZE_MAX, 4), 1 << 30);
}

}  // namespace
}  // namespace fleetbrain
