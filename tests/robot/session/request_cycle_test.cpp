#include "robot/session/request_cycle.h"

#include <gtest/gtest.h>

namespace fleetbrain {
namespace {

// Returns the time of the request after an extra one that precedes the invited time by `lead_time`.
Duration get_gap_after_extra_request(Duration hold_time, Duration lead_time) {
  const RobotTime start_time{100s};
  RequestCycle cycle(/*nominal_period=*/1300ms, /*horizon=*/4s);
  cycle.start_period(start_time, hold_time);
  cycle.accept_invitation(start_time + 10ms + lead_time, start_time, std::nullopt);
  cycle.start_period(start_time + 10ms, hold_time);
  return cycle.get_next_request_time() - (start_time + 10ms);
}

TEST(RequestCycleTest, InvitationOutlastsAnEarlyRequestOnlyIfItsAgeWouldCostCoverage) {
  EXPECT_EQ(get_gap_after_extra_request(2600ms, 500ms), 500ms);
  EXPECT_EQ(get_gap_after_extra_request(2600ms, 50ms), 1300ms);
  EXPECT_EQ(get_gap_after_extra_request(700ms, 500ms), 1300ms);
}

}  // namespace
}  // namespace fleetbrain
