#include "robot/session/stall_monitor.h"

#include <gtest/gtest.h>

namespace fleetbrain {
namespace {

class StallMonitorTest : public testing::Test {
 protected:
  void run_ticks(int count, Duration interval) {
    for (int index = 0; index < count; ++index) {
      now += interval;
      monitor.record_tick(now);
    }
  }
  // Of a packet that has been in flight for the last 10 ms.
  [[nodiscard]] Duration get_max_delay() const {
    return monitor.get_newest_stall(now).get_max_delay(now - 10ms, now);
  }

  StallMonitor monitor{/*tick_period=*/5ms};
  RobotTime now{1h};
};

TEST_F(StallMonitorTest, AStallShowsBeforeAndAfterTheNextTick) {
  EXPECT_EQ(get_max_delay(), 0ms);
  run_ticks(100, 5ms);
  run_ticks(1, 7ms);
  EXPECT_EQ(get_max_delay(), 0ms);
  now += 30ms;
  EXPECT_EQ(get_max_delay(), 30ms);
  run_ticks(1, 0ms);
  run_ticks(1, 5ms);
  EXPECT_EQ(get_max_delay(), 30ms);
  run_ticks(1, 5ms);
  EXPECT_EQ(get_max_delay(), 0ms);
}

TEST_F(StallMonitorTest, ALoopThatIsAlwaysSlowExcusesNoDelay) {
  run_ticks(100, 20ms);
  EXPECT_EQ(get_max_delay(), 0ms);
  run_ticks(1, 60ms);
  EXPECT_EQ(get_max_delay(), 60ms);
}

}  // namespace
}  // namespace fleetbrain
