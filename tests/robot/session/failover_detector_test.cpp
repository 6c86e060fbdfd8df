#include "robot/session/failover_detector.h"

#include <gtest/gtest.h>

namespace fleetbrain {
namespace {

using Schedule = proto::RequestSchedule;
using Decision = FailoverDetector::Decision;
using State = FailoverDetector::State;

class FailoverDetectorTest : public testing::Test {
 protected:
  FailoverDetectorTest() {
    reply.set_can_serve(true);
    detector.set_timing({.min_round_trip = 5ms, .round_trip = 5ms});
  }

  std::uint32_t start_next_round() {
    now = std::max(now, detector.get_next_round_time());
    return detector.start_round(now);
  }

  int count_rounds_until_failover() {
    detector.suspect_owner(now);
    for (int round_count = 1; round_count < 100; ++round_count) {
      const std::uint32_t round = start_next_round();
      if (detector.handle_standby_reply(now, round, reply) == Decision::kFailOver) {
        detector.reset_owner();
        return round_count;
      }
    }
    return 0;
  }

  FailoverDetector detector{/*random_seed=*/1};
  proto::ProbeReply reply;
  RobotTime now{1s};
};

TEST_F(FailoverDetectorTest, PlannedMoveWaitsForAReplyIfTheCoverageIsTooShort) {
  Schedule schedule;
  schedule.set_planned_hold_time_ms(300);
  for (const Duration coverage : {250ms, 450ms}) {
    detector.reset_owner();
    detector.set_timing({.round_trip = 5ms, .coverage_end = now + coverage});
    detector.handle_reply(now, /*has_failed=*/false, schedule);
    detector.request_move(now);
    EXPECT_EQ(detector.get_state(), coverage < 300ms ? State::kServed : State::kOffering);
    detector.handle_reply(now, /*has_failed=*/false, schedule);
    EXPECT_EQ(detector.get_state(), State::kOffering);
  }
}

TEST_F(FailoverDetectorTest, TimelyReplyToAnEarlierRoundSetsTheTrialCount) {
  detector.suspect_owner(now);
  const std::uint32_t round = start_next_round();
  reply.set_send_time_ns(to_nanoseconds(now));
  reply.set_trial_count(1);
  detector.reset_owner();
  detector.handle_owner_reply(now + 6ms, round, reply);
  EXPECT_EQ(detector.get_trial_count(), 0);
  detector.handle_owner_reply(now + 5ms, round, reply);
  EXPECT_EQ(detector.get_trial_count(), 1);
}

TEST_F(FailoverDetectorTest, AwaitsADrainingOwnersChunkOnlyIfTheCoverageIsTooShort) {
  const struct {
    Duration coverage;
    bool is_stalled;
    State state;
  } cases[] = {{250ms, false, State::kServed},
               {250ms, true, State::kLeaving},
               {450ms, false, State::kLeaving},
               {0ms, false, State::kLeaving}};
  reply.set_can_serve(false);
  reply.set_pending_sequence(1);
  reply.set_planned_hold_time_ms(300);
  for (const auto& test_case : cases) {
    detector.reset_owner();
    detector.set_timing({.round_trip = 5ms, .coverage_end = now + test_case.coverage});
    reply.set_is_stalled(test_case.is_stalled);
    detector.suspect_owner(now);
    detector.handle_owner_reply(now, detector.start_round(now), reply);
    EXPECT_EQ(detector.get_state(), test_case.state);
  }
}

TEST_F(FailoverDetectorTest, RefusalsMoveTheRobotOnlyOnCriticalCoverage) {
  for (const bool is_coverage_critical : {false, true}) {
    detector.reset_owner();
    detector.set_timing({.is_coverage_critical = is_coverage_critical});
    for (int count = 0; count < 3; ++count) {
      EXPECT_EQ(detector.get_state(), State::kServed);
      detector.handle_reply(now, /*has_failed=*/true, {});
    }
    EXPECT_EQ(detector.get_offered_load().has_value(), is_coverage_critical);
  }
}

TEST_F(FailoverDetectorTest, ARobotInFallbackOffersItselfAfterTwoRefusals) {
  for (const bool is_in_fallback : {false, true}) {
    detector.reset_owner();
    detector.set_timing({.coverage_end = is_in_fallback ? now : now + 1s});
    for (int count = 0; count < 2; ++count) {
      EXPECT_FALSE(detector.get_offered_load());
      detector.handle_reply(now += 100ms, /*has_failed=*/true, {});
    }
    EXPECT_EQ(detector.get_offered_load().has_value(), is_in_fallback);
  }
}

TEST_F(FailoverDetectorTest, ARejectedOfferIsRepeatedToANewStandbyAtOnce) {
  Schedule schedule;
  schedule.set_load(3);
  schedule.set_handover(Schedule::HANDOVER_IF_CAPACITY);
  detector.handle_reply(now, /*has_failed=*/false, schedule);
  EXPECT_EQ(detector.handle_standby_reply(now, detector.start_round(now), reply), Decision::kStay);
  EXPECT_FALSE(detector.get_offered_load());
  detector.reset_standby();
  EXPECT_EQ(detector.get_offered_load(), 3);
  EXPECT_LE(detector.get_next_round_time(), now + 20ms);
}

TEST_F(FailoverDetectorTest, RoundIntervalDoesNotGrowWithALongHorizon) {
  detector.set_timing({.failover_deadline = now + 3s});
  detector.suspect_owner(now);
  detector.start_round(now);
  EXPECT_LE(detector.get_next_round_time(), now + 40ms);
}

TEST_F(FailoverDetectorTest, LossyLinkNeedsMoreEvidence) {
  EXPECT_EQ(count_rounds_until_failover(), 3);
  detector.set_timing({.min_round_trip = 5ms, .round_trip = 5ms, .probe_loss_rate = 1.0 / 3});
  EXPECT_GE(count_rounds_until_failover(), 8);
}

TEST_F(FailoverDetectorTest, ProbesBetweenRequestsIfTheStartDelayIsLong) {
  detector.set_timing({.hold_time = 650ms});
  detector.handle_reply(now, /*has_failed=*/false, {});
  EXPECT_EQ(detector.get_next_round_time(), now + 250ms);
  start_next_round();
  EXPECT_EQ(detector.get_state(), State::kSuspected);
}

TEST_F(FailoverDetectorTest, ALeavingRobotUsesOnlyATimelyReplyOfAnEarlierRound) {
  for (const Duration round_trip : {4ms, 500ms}) {
    detector.reset_owner();
    detector.suspect_owner(now += 1s);
    const std::uint32_t round = detector.start_round(now);
    reply.set_send_time_ns(to_nanoseconds(now));
    detector.request_handover(now + 1ms, Schedule::HANDOVER_REQUIRED);
    EXPECT_EQ(detector.handle_standby_reply(now + round_trip, round, reply),
              round_trip == 4ms ? Decision::kFailOver : Decision::kStay);
  }
}

TEST_F(FailoverDetectorTest, AnOwnerThatCannotServeIsLeftOnATimelyReplyOfAnEarlierRound) {
  detector.suspect_owner(now);
  const std::uint32_t round = detector.start_round(now);
  reply.set_send_time_ns(to_nanoseconds(now));
  detector.handle_owner_reply(now + 1ms, round, reply);
  detector.suspect_owner(now + 2ms);
  reply.set_can_serve(false);
  detector.handle_owner_reply(now + 4ms, round, reply);
  EXPECT_EQ(detector.get_state(), State::kLeaving);
}

TEST_F(FailoverDetectorTest, ALongOutageProbesTheStandbyMoreOftenOnlyWithSpareAirtime) {
  for (const bool has_spare_airtime : {false, true}) {
    detector.reset_owner();
    detector.set_timing(
        {.round_trip = 5ms, .min_round_interval = 250ms, .has_spare_airtime = has_spare_airtime});
    detector.suspect_owner(now);
    for (const RobotTime end_time = now + 2s; now < end_time;) {
      start_next_round();
    }
    int owner_probe_count = 0;
    for (int index = 0; index < 30; ++index) {
      start_next_round();
      owner_probe_count += detector.should_probe_owner() ? 1 : 0;
    }
    EXPECT_EQ(owner_probe_count, has_spare_airtime ? 10 : 30);
  }
}

}  // namespace
}  // namespace fleetbrain
