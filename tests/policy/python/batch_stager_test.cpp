#include "policy/python/batch_stager.h"

#include <gmock/gmock.h>

namespace fleetbrain {
namespace {

using testing::ElementsAre;

class BatchStagerTest : public testing::Test {
 protected:
  void SetUp() override {
    stager_.reset_buffers();
    stager_.set_retained_buffers({});
  }

  // The input of a letter has that letter as its one array.
  SharedTensors get_tensors(char letter) {
    SharedTensors& tensors = tensors_[letter];
    return tensors = tensors ? tensors
                             : std::make_shared<std::vector<Tensor>>(
                                   1, Tensor{"image", ElementType::kUint8, {1}, {letter}});
  }

  void predict_batch(std::string_view letters, std::uint64_t expected_copy_count,
                     bool is_final = false) {
    std::vector<SharedTensors> batch;
    for (const char letter : letters) {
      batch.push_back(get_tensors(letter));
    }
    stager_.predict_batch(batch, is_final);
    stager_.copy_predicted_inputs();
    ASSERT_EQ(stager_.get_copy_count(), expected_copy_count);
  }

  std::optional<StagedBatch> stage_batch(std::string_view letters) {
    std::vector<PolicyInput> inputs;
    for (const char letter : letters) {
      inputs.push_back({.decoded_tensors = get_tensors(letter)});
    }
    return stager_.stage_batch(inputs);
  }

  static std::string read_buffer(const StagedBatch& batch) {
    std::string bytes(batch.input_indices.size(), 0);
    EXPECT_EQ(pread(batch.descriptor.get(), bytes.data(), bytes.size(), 0), bytes.size());
    return bytes;
  }

  std::map<char, SharedTensors> tensors_;
  BatchStager stager_{/*max_batch_size=*/8, /*max_buffer_bytes=*/4};
};

TEST_F(BatchStagerTest, PredictedInputsAreCopiedOnceWhileAnotherBatchRuns) {
  const StagedBatch running = stage_batch("xy").value();
  predict_batch("ab", 4);
  predict_batch("cab", 5);
  const StagedBatch next = stage_batch("bca").value();
  EXPECT_EQ(next.late_copy_count, 0);
  EXPECT_EQ(read_buffer(running), "xy");
  EXPECT_EQ(read_buffer(next), "abc");
  EXPECT_THAT(next.input_indices, ElementsAre(2, 0, 1));
}

TEST_F(BatchStagerTest, WrongPredictionIsCorrected) {
  predict_batch("abcd", 4);
  const StagedBatch batch = stage_batch("deb").value();
  EXPECT_EQ(batch.late_copy_count, 2);
  EXPECT_EQ(read_buffer(batch), "dbe");
  EXPECT_THAT(batch.input_indices, ElementsAre(0, 2, 1));
}

TEST_F(BatchStagerTest, LaterPredictionDoesNotEvictAFinalBatch) {
  predict_batch("ab", 2, /*is_final=*/true);
  predict_batch("cd", 2);
  EXPECT_EQ(stage_batch("ab").value().late_copy_count, 0);
  predict_batch("cd", 4);
  EXPECT_EQ(stage_batch("cd").value().late_copy_count, 0);
}

TEST_F(BatchStagerTest, BuffersAreBoundedInSizeAndNumber) {
  EXPECT_FALSE(stage_batch("abcde"));
  for (std::size_t index = 0; index < kSharedBufferCount; ++index) {
    EXPECT_EQ(stage_batch("a").value().buffer_index, index);
  }
  EXPECT_FALSE(stage_batch("a"));
  stager_.set_retained_buffers(BufferSet("1011"));
  const StagedBatch batch = stage_batch("a").value();
  EXPECT_EQ(batch.buffer_index, 2);
  EXPECT_FALSE(batch.descriptor);
}

TEST_F(BatchStagerTest, NextProcessGetsNewMemory) {
  const StagedBatch first = stage_batch("ab").value();
  stager_.reset_buffers();
  EXPECT_FALSE(stage_batch("cd"));
  stager_.set_retained_buffers({});
  EXPECT_EQ(read_buffer(stage_batch("cd").value()), "cd");
  EXPECT_EQ(read_buffer(first), "ab");
}

TEST_F(BatchStagerTest, WorkerCannotResizeABuffer) {
  const StagedBatch batch = stage_batch("a").value();
  EXPECT_NE(ftruncate(batch.descriptor.get(), 0), 0);
  EXPECT_NE(ftruncate(batch.descriptor.get(), 1 << 20), 0);
}

TEST_F(BatchStagerTest, InputsWithoutACommonLayoutAreNotStaged) {
  const Tensor image{"image", ElementType::kUint8, {2}, "zz"};
  tensors_['w'] = std::make_shared<std::vector<Tensor>>(1, image);
  tensors_['d'] = std::make_shared<std::vector<Tensor>>(2, image);
  EXPECT_FALSE(stage_batch("aw"));
  EXPECT_FALSE(stage_batch("d"));
  EXPECT_TRUE(stage_batch("w"));
}

}  // namespace
}  // namespace fleetbrain
