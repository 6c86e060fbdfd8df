#include "brain/scheduler/input_pool.h"

#include <gtest/gtest.h>

namespace fleetbrain {
namespace {

PolicyInput make_input(std::size_t tensor_bytes) {
  return {.tensors = {{.data = std::string(tensor_bytes, 'x')}}};
}

TEST(InputPoolTest, KeepsSmallInputsAndFreesLargeOnes) {
  InputPool pool(/*joint_count=*/1);
  pool.add_inputs({make_input(64 << 10), make_input(256)});
  const std::vector<PolicyInput> inputs = pool.take_inputs();
  ASSERT_EQ(inputs.size(), 1);
  EXPECT_EQ(inputs[0].tensors.at(0).data.size(), 256);
  EXPECT_TRUE(pool.take_inputs().empty());
}

TEST(InputPoolTest, KeepsAtMostMaxInputCount) {
  InputPool pool(/*joint_count=*/1);
  for (const std::size_t input_count :
       {InputPool::kMaxInputCount - 1, std::size_t{2}, std::size_t{3}}) {
    pool.add_inputs(std::vector(input_count, make_input(1)));
  }
  EXPECT_EQ(pool.take_inputs().size(), 1);
  EXPECT_EQ(pool.take_inputs().size(), InputPool::kMaxInputCount - 1);
  EXPECT_TRUE(pool.take_inputs().empty());
}

}  // namespace
}  // namespace fleetbrain
