#include "server/decoding_pool.h"

#include <gmock/gmock.h>

#include <future>

#include "fixtures/test_video.h"

namespace fleetbrain {
namespace {

using testing::FieldsAre;

TEST(DecodingLimitsTest, WorkersShareAFractionOfTheMemoryLimit) {
  EXPECT_THAT(compute_decoding_limits(512 << 20, 32, 1), FieldsAre(2, 16 << 20, 64 << 20));
  EXPECT_THAT(compute_decoding_limits(512 << 20, 32, 4), FieldsAre(2, 4 << 20, 64 << 20));
  EXPECT_THAT(compute_decoding_limits(SIZE_MAX, 10, 4), FieldsAre(10, 1 << 30, SIZE_MAX / 8));
  EXPECT_THAT(compute_decoding_limits(SIZE_MAX, 1, 4), FieldsAre(2, 1 << 30, SIZE_MAX / 8));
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

TEST(DecodingPoolTest, AnyDecoderContinuesAStreamFromItsPicture) {
  std::promise<Result<SharedTensors>> result;
  DecodingPool pool({2, 1 << 20}, /*worker_count=*/1,
                    [&](std::size_t, Result<SharedTensors> tensors, Duration) {
                      std::exchange(result, {}).set_value(std::move(tensors));
                    });
  const auto run_job = [&](std::size_t decoder_index, DecodingJob job) {
    auto future = result.get_future();
    pool.start_job(decoder_index, std::move(job));
    return future.get();
  };
  VideoEncoder encoder;
  const TestFrame first = encode_test_frame(encoder, {render_scene({48, 64, 3}, 0)}, nullptr);
  const Tensor image = render_scene({48, 64, 3}, 1);
  const TestFrame second = encode_test_frame(encoder, {image}, first.video.picture.get());
  const auto key_frame = std::make_shared<FrameDecoding>();
  ASSERT_TRUE(run_job(0, {.tensors = first.tensors, .frame = key_frame}));
  const auto frame = std::make_shared<FrameDecoding>();
  EXPECT_FALSE(run_job(0, {.tensors = second.tensors, .frame = frame}));
  EXPECT_EQ(frame->picture, nullptr);
  EXPECT_THAT(run_job(0, {.tensors = first.tensors}).error().message,
              testing::HasSubstr("no frame field"));
  frame->reference = key_frame->picture;
  const Result<SharedTensors> tensors = run_job(1, {.tensors = second.tensors, .frame = frame});
  ASSERT_TRUE(tensors);
  EXPECT_GT(compute_psnr((*tensors)->at(0), image), 33);
  EXPECT_GE(frame->picture->get_byte_count(), 48 * 64 * 3 / 2);
}

}  // namespace
}  // namespace fleetbrain
