#include "robot/session/link_controller.h"

#include <gtest/gtest.h>

#include <cmath>

#include "robot/session/link_fixture.h"

namespace fleetbrain {
namespace {

using enum Activity;

// One robot's controller, with an owner whose delays and losses the test chooses.
class ScriptedLink {
 public:
  explicit ScriptedLink(std::size_t nominal_bytes = kNominalBytes,
                        std::size_t min_bytes = kMinBytes, int exchange_count = 300)
      : controller(make_link_options(nominal_bytes, min_bytes), /*random_seed=*/1) {
    exchange_probe();
    run_exchanges(exchange_count);
  }

  // Each exchange takes at least 100 ms of `now`.
  void run_exchanges(int count, Duration downlink_delay = {}, Duration uplink_delay = {}) {
    for (int index = 0; index < count; ++index) {
      const int copy_count = send_request();
      proto::DownlinkMessage reply;
      reply.mutable_chunk()->set_sequence(sequence_);
      proto::RequestSchedule& schedule = *reply.mutable_chunk()->mutable_schedule();
      schedule = make_link_schedule();
      schedule.set_hold_time_ns(hold_time.count());
      schedule.set_arrival_time_us(
          static_cast<std::uint32_t>((now.time_since_epoch() + clock_offset + uplink_delay) / 1us));
      const Duration transfer_time = byte_time * static_cast<std::int64_t>(sent_bytes_);
      schedule.set_reassembly_time_us(static_cast<std::uint32_t>(transfer_time / 1us));
      const RobotTime reply_time =
          now + 10ms + uplink_delay + transfer_time + hold_time + downlink_delay;
      for (int copy = 0; copy < copy_count; ++copy) {
        controller.record_downlink(reply_time, owner, reply);
      }
      now = std::max(now, reply_time - 100ms);
    }
  }

  // Returns the number of replies that the request asks for.
  int send_request() {
    now += 100ms;
    proto::UplinkMessage message;
    proto::ChunkRequest& request = *message.mutable_chunk_request();
    request.set_sequence(++sequence_);
    request.set_activity(activity == kActive ? proto::ACTIVITY_ACTIVE : proto::ACTIVITY_IDLE);
    request.set_extra_reply_count(get_copy_count() - 1);
    sent_bytes_ = std::min(controller.get_observation_budget(activity), max_frame_bytes);
    request.add_tensors()->mutable_data()->resize(sent_bytes_);
    controller.record_uplink(now, owner, message);
    return static_cast<int>(request.extra_reply_count()) + 1;
  }

  void send_probe() {
    now += 100ms;
    proto::UplinkMessage probe;
    probe.mutable_probe()->set_probe_id(1);
    controller.record_uplink(now, owner, probe);
  }

  void exchange_probe(Duration delay = {}, bool is_request_pending = false) {
    send_probe();
    proto::DownlinkMessage reply;
    reply.mutable_probe_reply()->set_send_time_ns(to_nanoseconds(now));
    reply.mutable_probe_reply()->set_pending_sequence(is_request_pending ? sequence_ : 0);
    controller.record_downlink(now + 10ms + delay, owner, reply);
  }

  // The owner answers the probe after each of them.
  void lose_requests(int count) {
    for (int index = 0; index < count; ++index) {
      send_request();
      exchange_probe();
    }
  }

  [[nodiscard]] proto::LinkDegradation get_degradation() const {
    proto::LinkReport report;
    controller.fill_report(report);
    return report.degradation();
  }
  [[nodiscard]] int get_copy_count() const {
    return controller.get_copy_count(/*is_loss_costly=*/false);
  }
  [[nodiscard]] bool has_nominal_demand() const {
    return get_degradation() == proto::LINK_DEGRADATION_NONE;
  }

  LinkController controller;
  RobotTime now{1h};
  Endpoint owner{.port = 1};
  Activity activity = kActive;
  Duration hold_time = 20ms;
  Duration byte_time{};
  std::size_t max_frame_bytes = SIZE_MAX;
  // The owner's microsecond counter wraps 40 s after the start.
  Duration clock_offset = 1us * (std::int64_t{1} << 32) - 1h - 40s;

 private:
  std::uint64_t sequence_ = 0;
  std::size_t sent_bytes_ = 0;
};

TEST(LinkSilenceTest, RepeatedSilenceShedsNoRobot) {
  ScriptedLink link(kNominalBytes, kMinBytes, /*exchange_count=*/40);
  for (int outage_index = 0; outage_index < 30; ++outage_index) {
    for (int probe_index = 0; probe_index < 5; ++probe_index) {
      link.send_probe();
    }
    link.exchange_probe();
  }
  EXPECT_FALSE(link.has_nominal_demand());
  EXPECT_LE(link.controller.get_min_period(kActive), 200ms);
}

TEST(LinkSilenceTest, AnOutageKeepsProbesFrequentAtALowLevel) {
  ScriptedLink link;
  link.run_exchanges(20, 8ms);
  for (const bool has_spare_airtime : {true, false}) {
    for (int index = 0; index < 40; ++index) {
      link.send_probe();
    }
    EXPECT_EQ(link.controller.has_spare_airtime(), has_spare_airtime);
    EXPECT_FALSE(link.controller.may_be_collapsed());
    link.exchange_probe();
    EXPECT_LT(link.controller.get_min_probe_interval(), 30ms);
    link.run_exchanges(70, 8ms);
  }
}

TEST(LinkControllerTest, StartsAtTheMinimumDemandIfRequestsAreFragmented) {
  for (const std::size_t byte_count : {std::size_t{2000}, kNominalBytes}) {
    ScriptedLink link(byte_count, byte_count / 4, /*exchange_count=*/1);
    EXPECT_GT(link.controller.get_min_period(kActive), 170ms);
    EXPECT_GT(link.controller.get_min_period(kIdle), 350ms);
    link.run_exchanges(150);
    EXPECT_TRUE(link.has_nominal_demand()) << byte_count;
  }
}

TEST(LinkControllerTest, SmallRequestsStartAtALowerIdleRate) {
  ScriptedLink link(256, 256, /*exchange_count=*/1);
  EXPECT_GT(link.controller.get_min_period(kIdle), 170ms);
  EXPECT_EQ(link.controller.get_min_period(kActive), 0ns);
  link.run_exchanges(15);
  EXPECT_TRUE(link.has_nominal_demand());
}

TEST(LinkControllerTest, ProbesOfADistantOwnerAreNoOutage) {
  ScriptedLink link(256, 256);
  link.owner.port = 2;
  for (int round = 0; round < 5; ++round) {
    link.run_exchanges(1, 150ms, 150ms);
    for (int index = 0; index < 4; ++index) {
      link.send_probe();
    }
  }
  EXPECT_TRUE(link.has_nominal_demand());
}

TEST(LinkControllerTest, YieldsToAQueueOfRepliesAndRecovers) {
  ScriptedLink link;
  Random random(1);
  for (int index = 0; index < 400; ++index) {
    link.run_exchanges(1, scale_duration(20ms, random.draw_exponential(1)));
  }
  EXPECT_EQ(link.controller.get_observation_budget(kActive), kMinBytes);
  EXPECT_GT(link.controller.get_queueing_allowance(), 60ms);
  link.run_exchanges(300);
  EXPECT_TRUE(link.has_nominal_demand());
  EXPECT_LT(link.controller.get_queueing_allowance(), 1ms);
}

TEST(LinkControllerTest, AShortQueueShedsNoRobot) {
  ScriptedLink link(kNominalBytes, kMinBytes, /*exchange_count=*/1);
  Random random(1);
  for (int index = 0; index < 3000; ++index) {
    link.run_exchanges(1, scale_duration(12ms, random.draw_exponential(1)));
    ASSERT_NE(link.get_degradation(), proto::LINK_DEGRADATION_SHEDDING) << index;
  }
  EXPECT_EQ(link.get_degradation(), proto::LINK_DEGRADATION_ACTIVE_RATE);
}

TEST(LinkControllerTest, JitterInBothDirectionsIsNoCongestion) {
  ScriptedLink link(256, 256);
  Random random(1);
  int limited_count = 0;
  for (int index = 0; index < 2000; ++index) {
    const Duration uplink_delay = scale_duration(30ms, random.draw_exponential(1));
    link.run_exchanges(1, scale_duration(30ms, random.draw_exponential(1)), uplink_delay);
    limited_count += link.has_nominal_demand() ? 0 : 1;
  }
  EXPECT_LT(limited_count, 40);
}

TEST(LinkControllerTest, TheOwnersClockAndHoldTimeAreNoCongestion) {
  ScriptedLink link;
  for (int index = 0; index < 3000; ++index) {
    link.clock_offset += index == 1500 ? 1min : 20us;
    link.hold_time = 1ms * (index % 90);
    link.run_exchanges(1);
    ASSERT_TRUE(link.has_nominal_demand()) << index;
  }
}

TEST(LinkControllerTest, ALongerPathBecomesTheBaseDelay) {
  for (const Duration step : {10ms, 60ms, 200ms}) {
    ScriptedLink link;
    int limited_count = 0;
    for (int index = 0; index < 600; ++index) {
      link.run_exchanges(1, step, step);
      limited_count += link.controller.get_min_period(kActive) > 0ns ? 1 : 0;
      ASSERT_NE(link.get_degradation(), proto::LINK_DEGRADATION_SHEDDING);
    }
    EXPECT_LE(limited_count, step < 200ms ? 0 : 30) << step / 1ms;
    EXPECT_TRUE(link.has_nominal_demand()) << step / 1ms;
  }
}

TEST(LinkControllerTest, AMoreDistantOwnerIsNoCongestion) {
  ScriptedLink link;
  link.owner.port = 2;
  link.run_exchanges(10, 30ms, 30ms);
  EXPECT_TRUE(link.has_nominal_demand());
}

TEST(LinkControllerTest, TheMinimumOfOneEarlyPacketExpires) {
  ScriptedLink link;
  link.run_exchanges(1, -4ms, -4ms);
  for (int index = 0; index < 450; ++index) {
    link.run_exchanges(1);
    ASSERT_LE(link.get_degradation(), proto::LINK_DEGRADATION_IDLE);
  }
  EXPECT_TRUE(link.has_nominal_demand());
}

TEST(LinkControllerTest, AnOutageSlowsProbesAndCountsAsOneLoss) {
  ScriptedLink link(256, 256);
  for (int index = 0; index < 20; ++index) {
    link.send_request();
    link.send_probe();
  }
  EXPECT_EQ(link.controller.get_min_probe_interval(), 250ms);
  link.exchange_probe();
  link.run_exchanges(1);
  EXPECT_EQ(link.get_copy_count(), 1);
  EXPECT_EQ(link.controller.get_min_period(kActive), 0ns);
  link.run_exchanges(10);
  EXPECT_TRUE(link.has_nominal_demand());
}

TEST(LinkControllerTest, AShedRobotsPeriodLeavesTimeForItsRecovery) {
  ScriptedLink link(kNominalBytes, kNominalBytes);
  for (int index = 0; index < 30; ++index) {
    link.lose_requests(5);
    ASSERT_LE(link.controller.get_min_period(kIdle), kRecoveryTimeLimit - kMaxRecoveryStep);
  }
  EXPECT_EQ(link.get_degradation(), proto::LINK_DEGRADATION_SHEDDING);
}

TEST(LinkControllerTest, LostLargeRequestsShedAnIdleRobotAndSpreadTheFragments) {
  ScriptedLink link(kNominalBytes, kNominalBytes);
  link.lose_requests(13);
  EXPECT_GT(link.controller.get_min_period(kIdle), 1s);
  EXPECT_LE(link.controller.get_min_period(kActive), 200ms);
  EXPECT_EQ(link.controller.get_pacing_time(kNominalBytes), 200ms);
  link.run_exchanges(200);
  EXPECT_TRUE(link.has_nominal_demand());
  EXPECT_EQ(link.controller.get_pacing_time(kNominalBytes), 0ns);
}

TEST(LinkControllerTest, RequestsThatWaitInTheOwnerAreNoLosses) {
  ScriptedLink link;
  for (int index = 0; index < 10; ++index) {
    link.send_request();
    link.exchange_probe({}, /*is_request_pending=*/true);
  }
  EXPECT_TRUE(link.has_nominal_demand());
}

TEST(LinkControllerTest, RequestsWaitForALongQueueToDrain) {
  ScriptedLink link;
  link.run_exchanges(3, 600ms);
  EXPECT_TRUE(link.controller.is_stalled(link.now));
  link.exchange_probe(300ms);
  EXPECT_TRUE(link.controller.is_stalled(link.now));
  EXPECT_FALSE(link.controller.is_stalled(link.now + 10s));
  link.exchange_probe(20ms);
  EXPECT_FALSE(link.controller.is_stalled(link.now));
}

TEST(LinkControllerTest, LargeRequestsOnABusyLinkWaitForTheReplyToAProbe) {
  ScriptedLink link(kNominalBytes, kMinBytes, /*exchange_count=*/20);
  link.send_request();
  link.send_probe();
  EXPECT_GT(link.controller.get_earliest_request_time(kActive), link.now + 500ms);
  EXPECT_GE(link.controller.get_min_probe_interval(), 240ms);
  link.exchange_probe();
  EXPECT_LT(link.controller.get_earliest_request_time(kActive), link.now);
  EXPECT_LT(link.controller.get_min_probe_interval(), 10ms);
}

void lose_every_third_request(ScriptedLink& link, int loss_count, Duration delay) {
  for (int index = 0; index < loss_count; ++index) {
    link.send_request();
    link.run_exchanges(2, delay, delay);
  }
}

// The delay is steady and outlasts the halvings of the demand, but the losses show a queue.
TEST(LinkControllerTest, AQueueThatOverflowsIsNoLongerPath) {
  ScriptedLink link(256, 256);
  lose_every_third_request(link, /*loss_count=*/15, 20ms);
  EXPECT_EQ(link.get_degradation(), proto::LINK_DEGRADATION_SHEDDING);
  EXPECT_LT(link.controller.get_base_delay(), 20ms);
  EXPECT_EQ(link.get_copy_count(), 1);
}

TEST(LinkControllerTest, ProbesAloneShowALongerPathToAStalledRobot) {
  ScriptedLink link(kNominalBytes, kMinBytes, /*exchange_count=*/3);
  for (int index = 0; index < 5; ++index) {
    link.send_probe();
  }
  for (int index = 0; index < 3; ++index) {
    EXPECT_TRUE(link.controller.is_stalled(link.now));
    link.exchange_probe(300ms);
  }
  EXPECT_FALSE(link.controller.is_stalled(link.now));
  EXPECT_GT(link.controller.get_base_delay(), 300ms);
}

TEST(LinkControllerTest, ADelayThatOutlastsTheLowestDemandIsAPathDespiteLosses) {
  ScriptedLink link(256, 256);
  lose_every_third_request(link, /*loss_count=*/40, 50ms);
  EXPECT_GT(link.controller.get_base_delay(), 100ms);
}

TEST(LinkControllerTest, AFailoverBehindAQueueKeepsTheBaseDelay) {
  ScriptedLink link(256, 256);
  for (int index = 1; index <= 4; ++index) {
    link.owner.port = static_cast<std::uint16_t>(index);
    link.run_exchanges(1, index * 40ms);
  }
  EXPECT_LT(link.controller.get_base_delay(), 20ms);
}

TEST(LinkControllerTest, ASaturatedLinkLimitsProbesAndLedgerCalls) {
  ScriptedLink link(256, 256);
  for (int index = 0; index < 4; ++index) {
    link.exchange_probe(300ms);
  }
  EXPECT_TRUE(link.controller.is_full());
  EXPECT_GT(link.controller.get_min_probe_interval(), 500ms);
  EXPECT_EQ(link.controller.get_max_seed_probe_count(), 1);
  EXPECT_GE(link.controller.get_min_call_interval(/*is_urgent=*/true), 250ms);
  link.exchange_probe();
  EXPECT_LT(link.controller.get_min_probe_interval(), 10ms);
  EXPECT_EQ(link.controller.get_min_call_interval(/*is_urgent=*/true), 0ns);
}

TEST(LinkControllerTest, AQueueDelaysTheFirstProbe) {
  ScriptedLink link(256, 256);
  EXPECT_EQ(link.controller.get_probe_delay(), 0ns);
  link.run_exchanges(60, 20ms);
  EXPECT_EQ(link.controller.get_probe_delay(), 250ms);
}

TEST(LinkControllerTest, ARoamingGapAddsLessMarginThanAnOutage) {
  ScriptedLink link(kNominalBytes, kMinBytes, /*exchange_count=*/70);
  for (const Duration expected_allowance : {48ms, 144ms}) {
    for (int index = 0; index < 5; ++index) {
      link.send_probe();
    }
    EXPECT_EQ(link.controller.get_queueing_allowance(), expected_allowance);
  }
}

TEST(LinkControllerTest, InfrequentLargeRequestsStartWithALongerMargin) {
  RobotOptions options = make_link_options(kNominalBytes, kMinBytes);
  EXPECT_EQ(LinkController(options, /*random_seed=*/1).get_queueing_allowance(), 144ms);
  options.rate_hz = 2;
  EXPECT_EQ(LinkController(options, /*random_seed=*/1).get_queueing_allowance(), 216ms);
}

TEST(LinkControllerTest, ProbesInFlightTogetherShowNoLongerPath) {
  ScriptedLink link;
  for (int index = 0; index < 5; ++index) {
    link.exchange_probe(420ms);
    link.now -= 70ms;
  }
  EXPECT_EQ(link.controller.get_base_delay(), 10ms);
}

TEST(LinkControllerTest, AGrowingQueueKeepsTheBaseDelayBelowHalfTheHorizon) {
  ScriptedLink link;
  for (const Duration delay : {420ms, 840ms}) {
    for (int index = 0; index < 20; ++index) {
      link.exchange_probe(delay);
    }
  }
  EXPECT_LT(link.controller.get_base_delay(), 500ms);
}

TEST(LinkControllerTest, SilenceStopsSmallRequestsOnlyOnALoadedLink) {
  for (const bool is_loaded : {false, true}) {
    ScriptedLink link(256, 256, /*exchange_count=*/is_loaded ? 3 : 300);
    for (int index = 0; index < 5; ++index) {
      link.send_probe();
    }
    EXPECT_EQ(link.controller.may_be_collapsed(), is_loaded);
    link.exchange_probe();
    EXPECT_FALSE(link.controller.may_be_collapsed());
  }
}

TEST(LinkControllerTest, TheFirstRoundTripOfALongRouteIsNoOutage) {
  LinkController controller(make_link_options(256, 256), /*random_seed=*/1);
  proto::UplinkMessage message;
  message.mutable_boot_request();
  for (const Duration time : {0ms, 150ms, 300ms, 450ms}) {
    controller.record_uplink(RobotTime{1h + time}, {}, message);
    EXPECT_FALSE(controller.is_full());
  }
  controller.record_uplink(RobotTime{1h + 700ms}, {}, message);
  EXPECT_TRUE(controller.is_full());
}

TEST(LinkControllerTest, RedundancyFollowsRecentLoss) {
  ScriptedLink link(256, 256);
  for (const int expected_count : {1, 2, 2, 3}) {
    link.lose_requests(1);
    link.run_exchanges(1);
    EXPECT_EQ(link.get_copy_count(), expected_count);
  }
  ScriptedLink congested_link = link;
  congested_link.run_exchanges(10, 80ms);
  EXPECT_EQ(congested_link.get_copy_count(), 1);
  link.run_exchanges(60);
  EXPECT_EQ(link.get_copy_count(), 1);
  EXPECT_EQ(link.controller.get_copy_count(/*is_loss_costly=*/true), 2);
  link.run_exchanges(400);
  EXPECT_EQ(link.controller.get_copy_count(/*is_loss_costly=*/true), 1);
}

// The frames are far below the budget, so no queue shows that the budget would not fit.
TEST(LinkControllerTest, TheBudgetAndThePacingFitASlowLink) {
  ScriptedLink link;
  link.activity = kIdle;
  link.max_frame_bytes = 10'000;
  link.byte_time = 2us;
  link.run_exchanges(100);
  EXPECT_NEAR(static_cast<double>(link.controller.get_observation_budget(kActive)), 35'000, 500);
  EXPECT_NEAR(to_milliseconds(link.controller.get_pacing_time(65'000)), 80, 1);
}

}  // namespace
}  // namespace fleetbrain
