#include "checker_fixture.h"

namespace fleetbrain::sim {
namespace {

// The first chunk comes from a key frame that process 7 of brain 1 has decoded.
class ReferenceTest : public CheckerTest {
 protected:
  ReferenceTest() {
    add_boot_until(1s);
    key_sequence = add_frame(1s, 0);
    add_picture(1s, 7, 0);
  }

  std::uint64_t add_frame(Duration time, std::uint64_t reference_sequence) {
    add_chunk(time, time + 100ms);
    add_event(FrameEvent{time - kDelay, robot, last_sequence, reference_sequence});
    return last_sequence;
  }
  // Of the newest frame.
  void add_picture(Duration time, std::uint64_t process, std::uint64_t reference_sequence) {
    add_event(PictureEvent{time - 50ms, robot, 1, process, last_sequence, reference_sequence});
  }

  std::uint64_t key_sequence = 0;
};

TEST_F(ReferenceTest, AcceptsFramesThatShareAReference) {
  for (const Duration time : {1100ms, 1200ms}) {
    add_frame(time, key_sequence);
    add_picture(time, 7, key_sequence);
  }
  expect_no_violation();
}

TEST_F(ReferenceTest, DetectsChunkWithoutDecoding) {
  add_frame(1100ms, key_sequence);
  expect_violation("P7: brain=1 sent a chunk .* without decoding its frame");
}

TEST_F(ReferenceTest, DetectsReferenceOfAnEarlierProcess) {
  add_frame(1100ms, key_sequence);
  add_picture(1100ms, 8, key_sequence);
  expect_violation("P7: .* without the picture of its reference_sequence");
}

TEST_F(ReferenceTest, DetectsWrongReferenceAndEachFrameThatDependsOnIt) {
  const std::uint64_t second_sequence = add_frame(1100ms, key_sequence);
  add_picture(1100ms, 7, key_sequence);
  const std::uint64_t corrupt_sequence = add_frame(1200ms, second_sequence);
  add_picture(1200ms, 7, key_sequence);
  expect_violation("P7: .* without the picture of its reference_sequence");
  add_frame(1300ms, corrupt_sequence);
  add_picture(1300ms, 7, corrupt_sequence);
  EXPECT_EQ(list_violations().size(), 2);
}

}  // namespace
}  // namespace fleetbrain::sim
