#include "robot/session/failover_detector.h"

#include <gtest/gtest.h>

namespace fleetbrain {
namespace {

using Schedule = proto::RequestSchedule;

TEST(FailoverDetectorTest, ARobotInFallbackOffersItselfAfterTwoRefusals) {
  for (const bool is_in_fallback : {false, true}) {
    FailoverDetector detector(100ms, 1s);
    detector.set_fallback(is_in_fallback);
    for (const RobotTime now : {RobotTime{1s}, RobotTime{1100ms}}) {
      EXPECT_FALSE(detector.get_offered_load());
      detector.handle_reply(/*has_failed=*/true, 0.1F);
      detector.request_handover(now, Schedule::HANDOVER_NONE);
    }
    EXPECT_EQ(detector.get_offered_load().has_value(), is_in_fallback);
  }
}

TEST(FailoverDetectorTest, ARejectedOfferIsRepeatedToANewStandbyAtOnce) {
  FailoverDetector detector(100ms, 500ms);
  const RobotTime now{1s};
  detector.handle_reply(/*has_failed=*/false, 3);
  detector.request_handover(now, Schedule::HANDOVER_IF_CAPACITY);
  proto::ProbeReply reply;
  reply.set_can_serve(true);
  EXPECT_EQ(detector.handle_standby_reply(detector.start_round(now), reply),
            FailoverDetector::Decision::kStay);
  EXPECT_FALSE(detector.get_offered_load());
  detector.reset_standby();
  EXPECT_EQ(detector.get_offered_load(), 3);
  EXPECT_LE(detector.get_next_round_time(), now + 20ms);
}

TEST(FailoverDetectorTest, RoundIntervalDoesNotGrowWithALongHorizon) {
  FailoverDetector detector(500ms, 3s);
  const RobotTime overdue_time{10s};
  detector.handle_overdue_request(overdue_time, overdue_time - 500ms);
  detector.start_round(overdue_time);
  EXPECT_EQ(detector.get_next_round_time(), overdue_time + 40ms);
}

}  // namespace
}  // namespace fleetbrain
