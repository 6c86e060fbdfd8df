#include "robot/session/link_controller.h"

#include <gtest/gtest.h>

#include <cmath>

namespace fleetbrain {
namespace {

using enum Activity;

constexpr std::size_t kNominalBytes = 60'000;
constexpr std::size_t kMinBytes = 15'000;

RobotOptions make_link_options(std::size_t nominal_bytes, std::size_t min_bytes) {
  return {.horizon = 1s, .observation_bytes = nominal_bytes, .min_observation_bytes = min_bytes};
}

proto::RequestSchedule make_link_schedule() {
  proto::RequestSchedule schedule;
  schedule.set_max_active_period_ms(200);
  schedule.set_max_idle_period_ms(400);
  return schedule;
}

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
      const Duration transfer_time = spread + byte_time * static_cast<std::int64_t>(sent_bytes_);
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
  Duration spread{};  // Between a request's first and last packet, besides their byte_time.
  std::size_t max_frame_bytes = SIZE_MAX;
  // The owner's microsecond counter wraps 40 s after the start.
  Duration clock_offset = 1us * (std::int64_t{1} << 32) - 1h - 40s;

 private:
  std::uint64_t sequence_ = 0;
  std::size_t sent_bytes_ = 0;
};

TEST(LinkDemandTest, FollowsTheOrderOfDegradation) {
  LinkDemand demand(make_link_options(kNominalBytes, kMinBytes));
  demand.update_limits(make_link_schedule(), 0);
  const struct {
    double level;
    double idle_period_s;
    std::size_t idle_bytes;
    double active_period_s;
    std::size_t active_bytes;
  } cases[] = {{0, 0.1, kNominalBytes, 0.1, kNominalBytes},
               {1, 0.2, 30'000, 0.1, kNominalBytes},
               {2, 0.4, kMinBytes, 0.1, kNominalBytes},
               {3, 0.4, kMinBytes, 0.1, 30'000},
               {5, 0.4, kMinBytes, 0.1, kMinBytes},
               {5 + std::log2(1.5), 0.4, kMinBytes, 0.15, kMinBytes},
               {7, 0.4, kMinBytes, 0.2, kMinBytes},
               {8, 2, kMinBytes, 0.2, kMinBytes},
               {demand.get_max_level(), 2, kMinBytes, 1, kMinBytes}};
  for (const auto& [level, idle_period_s, idle_bytes, active_period_s, active_bytes] : cases) {
    SCOPED_TRACE(level);
    EXPECT_NEAR(to_seconds(demand.get_period(level, kIdle)), idle_period_s, 1e-6);
    EXPECT_NEAR(to_seconds(demand.get_period(level, kActive)), active_period_s, 1e-6);
    EXPECT_EQ(demand.get_observation_budget(level, kIdle, INFINITY), idle_bytes);
    EXPECT_EQ(demand.get_observation_budget(level, kActive, INFINITY), active_bytes);
  }
}

TEST(LinkDemandTest, CongestionDoesNotRaiseTheMinimumIdleRate) {
  LinkDemand demand(make_link_options(kNominalBytes, kMinBytes));
  proto::RequestSchedule schedule = make_link_schedule();
  demand.update_limits(schedule, 0);
  schedule.set_max_idle_period_ms(250);
  demand.update_limits(schedule, 3);
  EXPECT_EQ(demand.get_period(3, kIdle), 400ms);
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

TEST(LinkControllerTest, TheQueueThatAPowerOnExpectsGrowsWithTheMinimumSize) {
  const auto get_initial_probe_interval = [](std::size_t min_bytes) {
    RobotOptions options = make_link_options(kNominalBytes, min_bytes);
    return LinkController(options, /*random_seed=*/1).get_min_probe_interval();
  };
  EXPECT_EQ(get_initial_probe_interval(6000), 45ms);
  EXPECT_EQ(get_initial_probe_interval(24'000), 180ms);
  EXPECT_EQ(get_initial_probe_interval(60'000), kMaxRecoveryStep);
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

TEST(LinkControllerTest, JitterOfEachPacketDoesNotDelayTheFullSize) {
  int reduced_count = 0;
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    ScriptedLink link(20'000, 5000, /*exchange_count=*/0);
    Random random(seed);
    for (int index = 0; index < 600; ++index) {
      std::array<double, 16> delays{};
      std::ranges::generate(delays, [&] { return random.draw_exponential(1); });
      const auto [first, last] = std::ranges::minmax(delays);
      link.spread = scale_duration(10ms, last - first);
      link.run_exchanges(1, scale_duration(10ms, random.draw_exponential(1)),
                         scale_duration(10ms, first));
      reduced_count +=
          index >= 130 && link.controller.get_observation_budget(kActive) < 19'000 ? 1 : 0;
    }
  }
  EXPECT_LT(reduced_count, 50);
}

TEST(LinkControllerTest, SinglePausesOfAHostDoNotDelayTheFullSize) {
  ScriptedLink link(20'000, 5000, /*exchange_count=*/0);
  for (int index = 0; index < 600; ++index) {
    link.run_exchanges(1, index % 20 == 19 ? 40ms : 0ms);
    ASSERT_TRUE(index < 130 || link.controller.get_observation_budget(kActive) == 20'000) << index;
  }
}

TEST(LinkControllerTest, DelayThatTheMinimumDemandAlsoHasDoesNotDelayTheFullSize) {
  ScriptedLink link(20'000, 5000, /*exchange_count=*/0);
  for (int index = 0; index < 130; ++index) {
    link.run_exchanges(1, index % 2 == 0 ? 0ms : 4ms);
  }
  EXPECT_EQ(link.controller.get_observation_budget(kActive), 20'000);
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
  for (const Duration step : {10ms, 60ms, 400ms}) {
    ScriptedLink link;
    int limited_count = 0;
    for (int index = 0; index < 600; ++index) {
      link.run_exchanges(1, step, step);
      limited_count += link.controller.get_min_period(kActive) > 0ns ? 1 : 0;
      ASSERT_NE(link.get_degradation(), proto::LINK_DEGRADATION_SHEDDING);
    }
    EXPECT_LE(limited_count, step < 400ms ? 0 : 30) << step / 1ms;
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

TEST(LinkControllerTest, RepeatedSilencesShedNoRobotWithSmallRequests) {
  for (const int exchange_count : {0, 300}) {
    ScriptedLink link(256, 256, exchange_count);
    for (int index = 0; index < 100; ++index) {
      link.send_probe();
      if (index % 5 == 4) {
        link.exchange_probe();
      }
    }
    link.send_request();
    EXPECT_LE(link.controller.get_min_period(kIdle), 500ms);
    EXPECT_LE(link.controller.get_earliest_request_time(kIdle), link.now + 500ms);
  }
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

TEST(LinkControllerTest, LostRequestsOfAFewPacketsShrinkAndSlowDownButShedNoRobot) {
  ScriptedLink link(3000, 2000);
  link.lose_requests(20);
  EXPECT_EQ(link.controller.get_observation_budget(kActive), 2000);
  EXPECT_EQ(link.controller.get_min_period(kActive), 0ms);
  link.send_request();
  EXPECT_GE(link.controller.get_earliest_request_time(kActive), link.now + 200ms);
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
  EXPECT_EQ(link.controller.get_min_probe_interval(), 250ms);
  link.exchange_probe();
  EXPECT_LT(link.controller.get_earliest_request_time(kActive), link.now);
  EXPECT_LT(link.controller.get_min_probe_interval(), 10ms);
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

TEST(LinkRecoveryTest, SteadyProbesOnALongerPathEndAStall) {
  for (const Duration drained_delay : {0ms, 100ms}) {
    ScriptedLink link(kNominalBytes, kMinBytes, /*exchange_count=*/10);
    for (int index = 0; index < 10; ++index) {
      link.send_probe();
    }
    link.exchange_probe(200ms);
    ASSERT_TRUE(link.controller.is_stalled(link.now));
    link.now += 300ms;
    link.exchange_probe(200ms - drained_delay);
    EXPECT_EQ(link.controller.is_stalled(link.now), drained_delay > 0ms);
  }
}

TEST(LinkRecoveryTest, PromptReplyAfterACollapseEndsShedding) {
  ScriptedLink link;
  link.lose_requests(40);
  ASSERT_EQ(link.get_degradation(), proto::LINK_DEGRADATION_SHEDDING);
  link.run_exchanges(1);
  EXPECT_EQ(link.get_degradation(), proto::LINK_DEGRADATION_ACTIVE_RATE);
}

TEST(LinkControllerTest, AShedRobotsPeriodLeavesTimeForItsRecovery) {
  ScriptedLink link(kNominalBytes, kNominalBytes);
  for (int index = 0; index < 30; ++index) {
    link.lose_requests(5);
    ASSERT_LE(link.controller.get_min_period(kIdle), kRecoveryTimeLimit - kMaxRecoveryStep);
  }
  EXPECT_EQ(link.get_degradation(), proto::LINK_DEGRADATION_SHEDDING);
}

TEST(LinkControllerTest, AProbeShowsLossesWithManyRequestsInFlight) {
  ScriptedLink link(kNominalBytes, kMinBytes, /*exchange_count=*/0);
  link.owner.port = 2;
  link.controller.select_path(link.owner, /*has_failed=*/false);
  link.controller.get_paths().get_active_path().set_base_delay(700ms);
  link.exchange_probe(690ms);
  link.send_request();
  link.send_probe();
  proto::DownlinkMessage reply;
  reply.mutable_probe_reply()->set_send_time_ns(to_nanoseconds(link.now));
  for (int index = 0; index < 7; ++index) {
    link.send_request();
  }
  link.controller.record_downlink(link.now, link.owner, reply);
  link.send_request();
  EXPECT_EQ(link.controller.get_path().get_consecutive_loss_count(), 1);
}

TEST(LinkControllerTest, AFormerOwnersReplyDoesNotLowerTheBaseDelay) {
  LinkController controller(make_link_options(256, 256), /*random_seed=*/1);
  const Endpoint owner{.port = 1};
  const RobotTime send_time{1h};
  proto::UplinkMessage request;
  request.mutable_chunk_request()->set_sequence(1);
  request.mutable_chunk_request()->mutable_grant()->set_epoch(2);
  controller.record_uplink(send_time, owner, request);
  proto::DownlinkMessage reply;
  reply.mutable_chunk()->set_sequence(1);
  reply.mutable_chunk()->set_epoch(1);
  controller.record_downlink(send_time + 5ms, {.port = 2}, reply);
  reply.mutable_chunk()->set_epoch(2);
  controller.record_downlink(send_time + 300ms, owner, reply);
  EXPECT_EQ(controller.get_base_delay(), 300ms);
}

TEST(DelayHistoryTest, FirstDelayBeyondTheJitterPredictsAFullCell) {
  DelayHistory delays;
  delays.record_reply(6ms);
  EXPECT_EQ(delays.predict_cell_queue(/*jitter=*/2ms, /*is_video=*/false), 0ms);
  delays.record_reply(20ms);
  EXPECT_EQ(delays.predict_cell_queue(/*jitter=*/2ms, /*is_video=*/false), 90ms);
  EXPECT_EQ(delays.predict_cell_queue(/*jitter=*/10ms, /*is_video=*/false), 0ms);
}

}  // namespace
}  // namespace fleetbrain
