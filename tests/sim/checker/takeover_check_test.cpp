#include "checker_fixture.h"

namespace fleetbrain::sim {
namespace {

using testing::HasSubstr;

// The operator's epoch is 5, and its one observation is at 3 s.
class TakeoverCheckTest : public CheckerTest {
 protected:
  void SetUp() override {
    add_boot_until(2s);
    add_event(TakeoverEvent{3s, 0, TakeoverStep::kObservation, 5, 1000});
  }

  std::string run_chunk(Duration start, Duration end, std::uint64_t epoch) {
    add_fallback(2s, start);
    add_event(TickRunEvent{start, 0, static_cast<std::uint32_t>((end - start) / kTickPeriod), epoch,
                           1000});
    add_fallback(end, 10s);
    std::string messages;
    for (const Violation& violation : make_report().violations) {
      messages += violation.promise == "P4" ? "" : violation.message;
    }
    return messages;
  }
  void add_command() { add_event(TakeoverEvent{3050ms, 0, TakeoverStep::kCommand, 5, 1000}); }
};

TEST_F(TakeoverCheckTest, AcceptsACommandWithinItsHorizon) {
  add_command();
  EXPECT_EQ(run_chunk(3100ms, 3s + scenario.control.horizon, 5), "");
}

TEST_F(TakeoverCheckTest, FindsMotionWithoutACommand) {
  EXPECT_THAT(run_chunk(3100ms, 3200ms, 5), HasSubstr("without a command"));
}

TEST_F(TakeoverCheckTest, FindsAnExpiredCommand) {
  add_command();
  EXPECT_THAT(run_chunk(3100ms, 3020ms + scenario.control.horizon, 5),
              HasSubstr("after its expiry"));
}

TEST_F(TakeoverCheckTest, FindsAChunkOfALowerEpoch) {
  EXPECT_THAT(run_chunk(3100ms, 3200ms, 2), HasSubstr("while an operator held the robot"));
}

}  // namespace
}  // namespace fleetbrain::sim
