#include "robot/control/tick_grid.h"

#include <gtest/gtest.h>

#include "support/common/random.h"

namespace fleetbrain {
namespace {

Duration advance_grid(TickGrid& grid, Duration time) {
  return grid.advance_time(RobotTime{time}, time).step;
}

TEST(TickGridTest, JitterAndDriftDoNotChangeTheStep) {
  Random random(1);
  for (const Duration cycle : {999us, 1000us, 1001us}) {
    TickGrid grid(1ms);
    for (int index = 0; index < 100'000; ++index) {
      ASSERT_EQ(advance_grid(grid, index * cycle + scale_duration(850us, random.draw_fraction())),
                1ms);
    }
  }
}

TEST(TickGridTest, SkippedTicksAreCoveredAndAStallIsNot) {
  TickGrid grid(5ms);
  advance_grid(grid, 0ms);
  EXPECT_EQ(advance_grid(grid, 20100us), 20ms);
  EXPECT_EQ(advance_grid(grid, 45ms), 5ms);
  EXPECT_EQ(grid.get_lag(), 20ms);
}

TEST(TickGridTest, StepNeverExceedsBothThePeriodAndTheInterval) {
  Random random(1);
  TickGrid grid(5ms);
  Duration time{};
  for (int index = 0; index < 100'000; ++index) {
    const Duration interval =
        scale_duration(index / 100 % 2 == 0 ? 30ms : 8ms, random.draw_fraction());
    time += interval;
    ASSERT_LE(advance_grid(grid, time), std::max<Duration>(interval, 5ms));
  }
}

TEST(TickGridTest, LoopOfAnotherRateMovesInRealTime) {
  for (const Duration cycle : {1ms, 4ms, 7ms, 18ms}) {
    TickGrid grid(5ms);
    Duration motion_time{};
    for (Duration time{}; time < 10s; time += cycle) {
      motion_time += advance_grid(grid, time);
    }
    EXPECT_NEAR(to_seconds(motion_time), 10, 0.1);
  }
}

TEST(TickGridTest, TickTimeOverridesALateWakeUp) {
  TickGrid grid(1ms);
  grid.advance_time(RobotTime{1h}, 0ms);
  EXPECT_EQ(grid.advance_time(RobotTime{1h + 3ms}, 1ms).step, 1ms);
  EXPECT_EQ(grid.advance_time(RobotTime{1h + 404ms}, 2ms).stall_time, 400ms);
}

}  // namespace
}  // namespace fleetbrain
