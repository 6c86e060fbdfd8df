#include <gmock/gmock.h>

#include "fixtures/policy_input.h"
#include "policy/python/python_policy.h"

namespace fleetbrain {
namespace {

using testing::_;
using testing::ElementsAre;
using testing::FieldsAre;

class SharedBatchTest : public testing::Test {
 protected:
  static std::unique_ptr<PythonPolicy> start_policy() {
    ClusterConfig config;
    config.policy.joints.resize(2);
    auto policy = std::make_unique<PythonPolicy>(
        PythonSettings{{"env", std::string("PYTHONPATH=") + FLEETBRAIN_SOURCE_DIRECTORY + "/python",
                        "/usr/bin/python3", "-B", "shared_batch_policy.py"},
                       /*batch_timeout=*/60s},
        config, FLEETBRAIN_SOURCE_DIRECTORY "/tests/policy/python", BrainId{0}, /*worker_index=*/0,
        [](std::string_view /*text*/) {});
    EXPECT_TRUE(policy->warm_up());
    return policy;
  }

  // Robot i has the pixel value `first_pixel` + i. Odd robots list their tensors in reverse.
  void make_inputs(std::initializer_list<const char*> task_ids, int first_pixel = 10) {
    inputs_.clear();
    for (const char* task_id : task_ids) {
      const auto robot_id = static_cast<std::uint32_t>(inputs_.size());
      const std::string pixels(6, static_cast<char>(first_pixel + robot_id));
      std::vector<Tensor> tensors = {{"camera", ElementType::kUint8, {2, 3}, pixels},
                                     {"own", ElementType::kOpaque, {}, std::to_string(robot_id)},
                                     {"state", ElementType::kUint8, {}, pixels.substr(5)}};
      if (robot_id % 2 == 1) {
        std::ranges::reverse(tensors);
      }
      inputs_.emplace_back(make_policy_input(robot_id, task_id)).decoded_tensors =
          std::make_shared<std::vector<Tensor>>(std::move(tensors));
    }
  }

  void run_batch() {
    chunks_.assign(inputs_.size(), {});
    const Result<> result = policy_->compute_chunks(inputs_, chunks_);
    ASSERT_TRUE(result) << result.error().message;
  }

  void expect_chunk(int robot_id, int first_pixel, bool is_shared) {
    const int pixel = first_pixel + robot_id;
    EXPECT_THAT(chunks_[robot_id].positions,
                ElementsAre(robot_id, pixel, is_shared, /*is_intact=*/true, _, pixel));
  }

  std::unique_ptr<PythonPolicy> policy_ = start_policy();
  std::vector<PolicyInput> inputs_;
  std::vector<PolicyChunk> chunks_;
};

TEST_F(SharedBatchTest, WholeBatchIsOneArrayThatThePolicyMayModify) {
  make_inputs({"", "", ""});
  for (int call = 0; call < 10; ++call) {
    run_batch();
    for (const int robot_id : {0, 1, 2}) {
      expect_chunk(robot_id, 10, /*is_shared=*/true);
    }
  }
  EXPECT_LE(chunks_[0].positions.at(4), 2);
}

TEST_F(SharedBatchTest, ChunksAndFaultsFollowTheirInputsInAnySlotOrder) {
  make_inputs({"raise", "", "", ""});
  policy_->predict_batch({{inputs_[3].decoded_tensors, inputs_[0].decoded_tensors}}, false);
  policy_->transfer_predicted_inputs();
  policy_->submit_batch(inputs_);
  run_batch();
  ASSERT_EQ(policy_->get_input_faults().size(), 1);
  EXPECT_THAT(policy_->get_input_faults()[0], FieldsAre(0, true, "RuntimeError: bad image"));
  // The first call has modified the buffer, and the reruns see the original pixels.
  for (const int robot_id : {1, 2, 3}) {
    expect_chunk(robot_id, 10, /*is_shared=*/false);
  }
  make_inputs({""}, 20);
  run_batch();
  expect_chunk(0, 20, /*is_shared=*/true);
}

TEST_F(SharedBatchTest, StackFollowsAReorderedBatch) {
  make_inputs({"reverse", ""});
  run_batch();
  expect_chunk(0, 10, /*is_shared=*/false);
  expect_chunk(1, 10, /*is_shared=*/false);
}

TEST_F(SharedBatchTest, ArraysThatThePolicyKeepsAreNeverOverwritten) {
  for (int call = 0; call < 10; ++call) {
    make_inputs({"keep", ""}, 10 * call);
    run_batch();
    expect_chunk(1, 10 * call, /*is_shared=*/std::cmp_less(call, kSharedBufferCount));
  }
  EXPECT_EQ(chunks_[0].positions.at(4), kSharedBufferCount);
}

TEST_F(SharedBatchTest, WorkerMapsNoOtherWorkersBuffer) {
  make_inputs({"keep"});
  run_batch();
  run_batch();
  EXPECT_EQ(chunks_[0].positions.at(4), 2);
  const std::unique_ptr<PythonPolicy> first_policy = std::exchange(policy_, start_policy());
  run_batch();
  EXPECT_EQ(chunks_[0].positions.at(4), 1);
}

}  // namespace
}  // namespace fleetbrain
