#include "brain/scheduler/input_pool.h"

#include <gtest/gtest.h>

namespace fleetbrain {
namespace {

PolicyInput make_input(std::size_t tensor_bytes) {
  return {.tensors = {{.data = std::string(tensor_bytes, 'x')}}};
}

TEST(InputPoolTest, KeepsSmallInputsAndFreesLargeOnes) {
  InputPool pool;
  pool.add_inputs({make_input(256), make_input(64 << 10)});
  EXPECT_EQ(pool.take_input().tensors.at(0).data.size(), 256);
  EXPECT_TRUE(pool.take_input().tensors.empty());
}

TEST(InputPoolTest, KeepsAtMostMaxInputCount) {
  InputPool pool;
  pool.add_inputs(std::vector(InputPool::kMaxInputCount + 1, make_input(1)));
  std::size_t input_count = 0;
  while (!pool.take_input().tensors.empty()) {
    ++input_count;
  }
  EXPECT_EQ(input_count, InputPool::kMaxInputCount);
}

}  // namespace
}  // namespace fleetbrain
