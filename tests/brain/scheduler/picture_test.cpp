#include <gmock/gmock.h>

#include "brain/brain_harness.h"
#include "brain/picture_store.h"

namespace fleetbrain {
namespace {

using proto::GoLocal;

struct NumberedPicture final : Picture {
  explicit NumberedPicture(PlanSequence request_sequence) : sequence(request_sequence) {}
  [[nodiscard]] std::size_t get_byte_count() const override { return 100; }
  PlanSequence sequence;
};

class PictureTest : public testing::Test, public BrainHarness {
 protected:
  PictureTest() { core->set_decoding_limits({1, SIZE_MAX, /*max_picture_bytes=*/500}); }

  void start_decoding(std::size_t /*decoder_index*/, DecodingJob&& job) override {
    frame = job.frame;
  }

  // Sends a frame, decodes it if the brain asks for that, and returns its sequence.
  std::uint64_t exchange_frame(Robot& robot, std::uint64_t reference_sequence,
                               std::optional<std::uint64_t> oldest_sequence = std::nullopt,
                               bool is_corrupt = false) {
    proto::UplinkMessage message = make_request(robot);
    const std::uint64_t sequence = message.chunk_request().sequence();
    proto::VideoFrame& video = *message.mutable_chunk_request()->mutable_frame();
    video.set_reference_gap(reference_sequence != 0 ? sequence - reference_sequence : 0);
    video.set_oldest_gap(sequence - oldest_sequence.value_or(sequence));
    frame.reset();
    send_message(robot, message);
    if (frame) {
      const auto* reference = dynamic_cast<const NumberedPicture*>(frame->reference.get());
      EXPECT_EQ(reference != nullptr ? reference->sequence.value : 0, reference_sequence);
      frame->picture = std::make_shared<NumberedPicture>(frame->sequence);
      core->handle_decoding_completion(
          now, 0,
          is_corrupt ? Result<SharedTensors>(Error{"corrupt frame"})
                     : SharedTensors(std::make_shared<std::vector<Tensor>>()));
    }
    run_for(50ms);
    return sequence;
  }

  static std::uint64_t get_confirmed_sequence(const Robot& robot) {
    const proto::DownlinkMessage& reply = robot.replies.back();
    return (reply.has_chunk() ? reply.chunk().schedule() : reply.go_local().schedule())
        .picture_sequence();
  }

  std::shared_ptr<FrameDecoding> frame;
};

TEST_F(PictureTest, AnnouncesVideoOnlyWithMemoryForPictures) {
  Robot& robot = add_robot();
  EXPECT_TRUE(send_probe(robot).has_picture_sequence());
  core->set_decoding_limits({1});
  EXPECT_FALSE(send_probe(robot).has_picture_sequence());
  exchange_frame(robot, 0);
  EXPECT_EQ(frame, nullptr);
  EXPECT_EQ(robot.go_local_count, 1);
}

TEST_F(PictureTest, RefusesAReferenceThatOnlyAnotherRobotHas) {
  Robot& robot = add_robot();
  Robot& other_robot = add_robot();
  const std::uint64_t key_sequence = exchange_frame(robot, 0);
  EXPECT_EQ(send_probe(robot).picture_sequence(), key_sequence);
  ASSERT_EQ(make_request(other_robot).chunk_request().sequence(), key_sequence);
  exchange_frame(other_robot, key_sequence);
  EXPECT_EQ(frame, nullptr);
  EXPECT_EQ(other_robot.replies.back().go_local().reason(), GoLocal::REASON_DEADLINE);
  EXPECT_EQ(get_confirmed_sequence(other_robot), 0);
}

TEST_F(PictureTest, FullStoreEvictsNoConfirmedPicture) {
  Robot& robot = add_robot();
  const std::uint64_t key_sequence = exchange_frame(robot, 0);
  for (int index = 0; index < 10; ++index) {
    exchange_frame(robot, key_sequence, key_sequence + 1);
  }
  EXPECT_EQ(get_confirmed_sequence(robot), key_sequence + PictureStore::kMaxPictureCount - 1);
  const std::uint64_t sequence = exchange_frame(robot, key_sequence + 1);
  EXPECT_EQ(get_confirmed_sequence(robot), sequence);
  EXPECT_EQ(robot.chunk_count, 12);
}

TEST_F(PictureTest, CorruptFrameCostsOnlyItsRobotAKeyFrame) {
  Robot& robot = add_robot();
  Robot& other_robot = add_robot();
  const std::uint64_t other_sequence = exchange_frame(other_robot, 0);
  exchange_frame(robot, exchange_frame(robot, 0), std::nullopt, /*is_corrupt=*/true);
  EXPECT_EQ(robot.replies.back().go_local().reason(), GoLocal::REASON_INPUT_REFUSED);
  EXPECT_EQ(get_confirmed_sequence(robot), 0);
  EXPECT_EQ(send_probe(other_robot).picture_sequence(), other_sequence);
}

TEST_F(PictureTest, ExhaustedMemoryIsReclaimedFromAbsentRobots) {
  for (int index = 0; index < 5; ++index) {
    exchange_frame(add_robot(), 0);
  }
  run_for(1s);
  Robot& robot = add_robot();
  exchange_frame(robot, 0);
  EXPECT_EQ(robot.chunk_count, 1);
  EXPECT_EQ(get_confirmed_sequence(robot), 0);
  run_for(100ms);
  const std::uint64_t sequence = exchange_frame(robot, 0);
  EXPECT_EQ(get_confirmed_sequence(robot), sequence);
}

}  // namespace
}  // namespace fleetbrain
