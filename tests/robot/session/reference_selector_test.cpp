#include "robot/session/reference_selector.h"

#include <gtest/gtest.h>

#include <map>

namespace fleetbrain {
namespace {

struct EmptyPicture final : Picture {
  [[nodiscard]] std::size_t get_byte_count() const override { return 0; }
};

// Each message takes 10 ms.
class ReferenceSelectorTest : public testing::Test {
 protected:
  static constexpr BrainId kOwner{1};
  static constexpr BrainId kStandby{2};

  ReferenceSelectorTest() {
    selector.select_owner(kOwner);
    receive_reply(kOwner, 0);
  }

  proto::VideoFrame send_frame(std::uint64_t sequence, const FrameEncoding& encoding) {
    const SharedPicture picture = std::make_shared<EmptyPicture>();
    pictures[sequence] = picture;
    proto::ChunkRequest request;
    selector.record_frame(PlanSequence{sequence}, {encoding, picture}, request);
    EXPECT_TRUE(request.has_frame());
    return request.frame();
  }
  proto::VideoFrame send_frame(std::uint64_t sequence) {
    return send_frame(sequence, selector.get_encoding());
  }
  void receive_reply(BrainId brain_id, std::optional<std::uint64_t> picture_sequence,
                     Duration round_trip = 10ms) {
    proto::ProbeReply reply;
    if (picture_sequence) {
      reply.set_picture_sequence(*picture_sequence);
    }
    now += 10ms;
    selector.record_reply(now, brain_id, now - round_trip, reply);
  }
  void confirm_key_frame() {
    send_frame(1);
    receive_reply(kOwner, 1);
  }
  [[nodiscard]] std::size_t count_pictures() const {
    return std::ranges::count_if(pictures, [](const auto& pair) { return !pair.second.expired(); });
  }

  RobotTime now{1s};
  ReferenceSelector selector;
  std::map<std::uint64_t, std::weak_ptr<const Picture>> pictures;
};

TEST_F(ReferenceSelectorTest, SendsKeyFramesOnlyUntilTheFirstIsConfirmed) {
  EXPECT_EQ(send_frame(1).reference_gap(), 0);
  EXPECT_EQ(send_frame(2).reference_gap(), 0);
  receive_reply(kOwner, 1);
  EXPECT_EQ(selector.get_encoding().reference, pictures[1].lock());
  const proto::VideoFrame frame = send_frame(3);
  EXPECT_EQ(frame.reference_gap(), 2);
  EXPECT_EQ(frame.oldest_gap(), 1);
}

TEST_F(ReferenceSelectorTest, LossKeepsTheReferenceAndBoundsThePictures) {
  confirm_key_frame();
  for (std::uint64_t sequence = 2; sequence < 100; ++sequence) {
    EXPECT_EQ(send_frame(sequence).reference_gap(), sequence - 1);
    receive_reply(kOwner, 1);
  }
  EXPECT_EQ(count_pictures(), ReferenceSelector::kMaxUnconfirmedCount + 1);
  receive_reply(kOwner, 2);
  EXPECT_EQ(selector.get_encoding().reference_sequence.value, 1);
  receive_reply(kOwner, 99);
  EXPECT_EQ(count_pictures(), 1);
}

TEST_F(ReferenceSelectorTest, ProtectsAPictureThatIsConfirmedDuringTheEncoding) {
  confirm_key_frame();
  send_frame(2);
  const FrameEncoding encoding = selector.get_encoding();
  receive_reply(kOwner, 2);
  EXPECT_EQ(selector.get_encoding().generation, encoding.generation);
  const proto::VideoFrame frame = send_frame(3, encoding);
  EXPECT_EQ(frame.reference_gap(), 2);
  EXPECT_EQ(frame.oldest_gap(), 1);
}

TEST_F(ReferenceSelectorTest, TellsARestartFromAnOvertakenReply) {
  confirm_key_frame();
  const std::uint64_t generation = selector.get_encoding().generation;
  receive_reply(kOwner, 0, /*round_trip=*/15ms);
  receive_reply(kStandby, 0);
  EXPECT_NE(selector.get_encoding().reference, nullptr);
  receive_reply(kOwner, 0);
  EXPECT_EQ(send_frame(2).reference_gap(), 0);
  EXPECT_NE(selector.get_encoding().generation, generation);
}

TEST_F(ReferenceSelectorTest, NewOwnerGetsAKeyFrameIfItHasAnnouncedVideo) {
  confirm_key_frame();
  send_frame(2);
  receive_reply(kStandby, 0);
  selector.select_owner(kStandby);
  receive_reply(kOwner, 2);
  EXPECT_TRUE(selector.get_encoding().is_video);
  EXPECT_EQ(send_frame(3).reference_gap(), 0);
  selector.select_owner(BrainId{3});
  EXPECT_FALSE(selector.get_encoding().is_video);
}

TEST_F(ReferenceSelectorTest, DowngradedOwnerGetsJpeg) {
  confirm_key_frame();
  receive_reply(kOwner, std::nullopt);
  EXPECT_FALSE(selector.get_encoding().is_video);
  EXPECT_EQ(count_pictures(), 0);
}

TEST_F(ReferenceSelectorTest, UnsentFrameIsNeverAReference) {
  send_frame(1);
  send_frame(1);
  receive_reply(kOwner, 1);
  EXPECT_EQ(selector.get_encoding().reference, pictures[1].lock());
}

}  // namespace
}  // namespace fleetbrain
