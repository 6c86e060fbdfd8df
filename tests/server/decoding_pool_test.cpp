#include "server/decoding_pool.h"

#include <gmock/gmock.h>

#include <future>

namespace fleetbrain {
namespace {

using testing::FieldsAre;

TEST(DecodingLimitsTest, WorkersShareAFractionOfTheMemoryLimit) {
  EXPECT_THAT(compute_decoding_limits(512 << 20, 32, 1), FieldsAre(2, 16 << 20));
  EXPECT_THAT(compute_decoding_limits(512 << 20, 32, 4), FieldsAre(2, 4 << 20));
  EXPECT_THAT(compute_decoding_limits(SIZE_MAX, 10, 4), FieldsAre(10, 1 << 30));
  EXPECT_THAT(compute_decoding_limits(SIZE_MAX, 1, 4), FieldsAre(2, 1 << 30));
}

TEST(DecodingPoolTest, DecodersRunConcurrently) {
  std::array<std::promise<Result<SharedTensors>>, 2> results;
  std::promise<void> second_completion;
  DecodingPool pool(
      {2, 1 << 20}, /*worker_count=*/1,
      [&](std::size_t decoder_index, Result<SharedTensors> tensors, Duration /*wakeup_delay*/) {
        if (decoder_index == 0) {
          second_completion.get_future().wait();
        } else {
          second_completion.set_value();
        }
        results.at(decoder_index).set_value(std::move(tensors));
      });
  const Tensor raw{"raw", ElementType::kUint8, {1}, "x"};
  pool.start_job(0, {.tensors = {raw}});
  pool.start_job(1, {.tensors = {{"corrupt", ElementType::kJpeg, {8, 8}, "no image"}}});
  EXPECT_THAT(**results[0].get_future().get(), testing::ElementsAre(raw));
  EXPECT_FALSE(results[1].get_future().get());
}

}  // namespace
}  // namespace fleetbrain
