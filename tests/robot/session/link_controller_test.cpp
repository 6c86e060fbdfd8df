#include "robot/session/link_controller.h"

#include <gtest/gtest.h>

#include <cmath>

#include "support/common/random.h"

namespace fleetbrain {
namespace {

using enum Activity;

constexpr std::size_t kNominalBytes = 60'000;
constexpr std::size_t kMinBytes = 15'000;

RobotOptions make_link_options(std::size_t nominal_bytes, std::size_t min_bytes) {
  return {.horizon = 1s, .observation_bytes = nominal_bytes, .min_observation_bytes = min_bytes};
}

// One robot's controller, with an owner whose delays and losses the test chooses.
class ScriptedLink {
 public:
  explicit ScriptedLink(std::size_t nominal_bytes = kNominalBytes,
                        std::size_t min_bytes = kMinBytes)
      : controller(make_link_options(nominal_bytes, min_bytes), /*shedding_rank=*/0.5) {
    exchange_probe(0ms);
    run_exchanges(50, 0ms);
  }

  // Each exchange takes 100 ms of `now`, and waits for `queueing_delay` in each direction.
  void run_exchanges(int count, Duration queueing_delay) {
    for (int index = 0; index < count; ++index) {
      const int copy_count = send_request();
      proto::DownlinkMessage reply;
      reply.mutable_chunk()->set_sequence(id_);
      proto::RequestSchedule& schedule = *reply.mutable_chunk()->mutable_schedule();
      schedule.set_arrival_time_us(get_arrival_time_us(queueing_delay));
      schedule.set_max_active_period_ms(200);
      schedule.set_max_idle_period_ms(500);
      for (int copy = 0; copy < copy_count; ++copy) {
        controller.record_downlink(now + 10ms + transfer_time + 2 * queueing_delay, {}, reply);
      }
    }
  }

  // Returns the number of replies that the request asks for.
  int send_request() {
    now += 100ms;
    proto::UplinkMessage message;
    proto::ChunkRequest& request = *message.mutable_chunk_request();
    request.set_sequence(id_ += 2);
    request.set_delay_ns(Duration{50ms}.count());
    request.set_activity(activity == kActive ? proto::ACTIVITY_ACTIVE : proto::ACTIVITY_IDLE);
    request.set_extra_reply_count(controller.get_reply_copy_count() - 1);
    request.add_tensors()->mutable_data()->resize(controller.get_observation_budget(activity));
    controller.record_uplink(now, {}, message);
    return static_cast<int>(request.extra_reply_count()) + 1;
  }

  void exchange_probe(Duration queueing_delay) {
    now += 100ms;
    proto::UplinkMessage probe;
    probe.mutable_probe()->set_probe_id(id_ += 2);
    controller.record_uplink(now, {}, probe);
    proto::DownlinkMessage reply;
    reply.mutable_probe_reply()->set_probe_id(id_);
    reply.mutable_probe_reply()->set_arrival_time_us(get_arrival_time_us(queueing_delay));
    controller.record_downlink(now + 10ms + 2 * queueing_delay, {}, reply);
  }

  // The owner answers the probe after each of them.
  void lose_requests(int count) {
    for (int index = 0; index < count; ++index) {
      send_request();
      exchange_probe(0ms);
    }
  }

  void receive_mean_level(float level) {
    proto::DownlinkMessage reply;
    reply.mutable_sync_reply()->set_mean_congestion_level(level);
    controller.record_downlink(now, {}, reply);
  }

  [[nodiscard]] proto::LinkReport get_report() const {
    proto::LinkReport report;
    controller.fill_report(report);
    return report;
  }
  [[nodiscard]] bool has_nominal_demand() const { return controller.get_min_period(kIdle) == 0ns; }

  LinkController controller;
  RobotTime now{1h};
  Activity activity = kActive;
  Duration transfer_time{};
  // The owner's microsecond counter wraps 10 s after the start.
  Duration clock_offset = 1us * (std::int64_t{1} << 32) - 1h - 10s;

 private:
  [[nodiscard]] std::uint32_t get_arrival_time_us(Duration queueing_delay) const {
    return static_cast<std::uint32_t>((now.time_since_epoch() + clock_offset + queueing_delay) /
                                      1us);
  }

  std::uint64_t id_ = 0;
};

TEST(LinkDemandTest, FollowsTheOrderOfDegradation) {
  LinkDemand demand(make_link_options(kNominalBytes, kMinBytes));
  proto::RequestSchedule schedule;
  schedule.set_max_active_period_ms(200);
  schedule.set_max_idle_period_ms(400);
  demand.update_limits(schedule);
  const struct {
    double level;
    double idle_period_s;
    std::size_t idle_bytes;
    double active_period_s;
    std::size_t active_bytes;
  } cases[] = {{0, 0, kNominalBytes, 0, kNominalBytes},
               {0.5, 0.2, 30'000, 0, kNominalBytes},
               {1, 0.4, kMinBytes, 0, kNominalBytes},
               {1 + std::log(2), 0.4, kMinBytes, 0, 30'000},
               {1 + std::log(6), 0.4, kMinBytes, 0.15, kMinBytes},
               {1.5 + std::log(8), 0.4, kMinBytes, 0.2, kMinBytes},
               {demand.get_max_level(), 1, kMinBytes, 1, kMinBytes}};
  for (const auto& [level, idle_period_s, idle_bytes, active_period_s, active_bytes] : cases) {
    SCOPED_TRACE(level);
    EXPECT_NEAR(to_seconds(demand.get_min_period(level, kIdle)), idle_period_s, 1e-6);
    EXPECT_NEAR(to_seconds(demand.get_min_period(level, kActive)), active_period_s, 1e-6);
    EXPECT_EQ(demand.get_observation_budget(level, kIdle), idle_bytes);
    EXPECT_EQ(demand.get_observation_budget(level, kActive), active_bytes);
  }
}

TEST(LinkControllerTest, YieldsToAQueueAndRecovers) {
  ScriptedLink link;
  ASSERT_TRUE(link.has_nominal_demand());
  for (int step = 1; step <= 12; ++step) {
    link.run_exchanges(3, step * 8ms);
  }
  EXPECT_TRUE(link.controller.is_congested());
  EXPECT_LT(link.controller.get_observation_budget(kActive), kNominalBytes);
  link.run_exchanges(100, 0ms);
  EXPECT_TRUE(link.has_nominal_demand());
}

TEST(LinkControllerTest, JitterIsNoCongestion) {
  ScriptedLink link(256, 256);
  Random random(1);
  int limited_count = 0;
  for (int index = 0; index < 2000; ++index) {
    link.run_exchanges(1, scale_duration(30ms, random.draw_exponential(1)));
    limited_count += link.has_nominal_demand() ? 0 : 1;
  }
  EXPECT_LT(limited_count, 40);
}

TEST(LinkControllerTest, DriftAndStepsOfTheOwnersClockAreNoCongestion) {
  ScriptedLink link;
  for (int index = 0; index < 3000; ++index) {
    link.clock_offset += index == 1500 ? 1min : 20us;
    link.run_exchanges(1, 0ms);
    ASSERT_TRUE(link.has_nominal_demand()) << index;
  }
}

TEST(LinkControllerTest, ALongerPathBecomesTheBaseDelay) {
  for (const Duration step : {10ms, 60ms, 400ms}) {
    ScriptedLink link;
    for (int index = 0; index < 600; ++index) {
      link.run_exchanges(1, step);
      ASSERT_EQ(link.controller.get_min_period(kActive), 0ns) << step / 1ms << " " << index;
    }
    EXPECT_TRUE(link.has_nominal_demand()) << step / 1ms;
  }
}

TEST(LinkControllerTest, OneEarlyPacketDoesNotLowerTheBaseDelay) {
  ScriptedLink link;
  link.run_exchanges(1, -4ms);
  link.run_exchanges(1, 0ms);
  EXPECT_EQ(link.get_report().queueing_delay_us(), 0);
}

TEST(LinkControllerTest, AnOutageCountsAsOneLoss) {
  ScriptedLink link;
  for (int index = 0; index < 20; ++index) {
    link.send_request();
  }
  link.exchange_probe(0ms);
  EXPECT_TRUE(link.has_nominal_demand());
}

TEST(LinkControllerTest, ShedsAnIdleRobotUntilItsProbesFindNoQueue) {
  ScriptedLink link;
  link.lose_requests(8);
  EXPECT_EQ(link.get_report().degradation(), proto::LINK_DEGRADATION_SHEDDING);
  EXPECT_FALSE(link.controller.admits_request(link.now, kActive)) << "a retry";
  EXPECT_TRUE(link.controller.admits_request(link.now + 1s, kActive));
  for (int index = 0; index < 31; ++index) {
    ASSERT_FALSE(link.controller.admits_request(link.now, kIdle)) << index;
    link.exchange_probe(index < 20 ? 15ms : 0ms);
  }
  EXPECT_TRUE(link.controller.admits_request(link.now, kIdle));
}

TEST(LinkControllerTest, SendsNoRequestThatCannotArriveInTime) {
  ScriptedLink link;
  link.run_exchanges(1, 600ms);
  EXPECT_FALSE(link.controller.admits_request(link.now + 2s, kActive));
  link.exchange_probe(20ms);
  EXPECT_TRUE(link.controller.admits_request(link.now + 2s, kActive));
}

TEST(LinkControllerTest, RepeatsPacketsOnlyWithSpareAirtime) {
  ScriptedLink link(256, 256);
  EXPECT_EQ(link.controller.get_request_copy_count(), 1);
  link.lose_requests(1);
  EXPECT_EQ(link.controller.get_request_copy_count(), 2);
  link.lose_requests(8);
  EXPECT_EQ(link.controller.get_reply_copy_count(), 3);
  link.run_exchanges(15, 80ms);
  EXPECT_EQ(link.controller.get_request_copy_count(), 1);
  EXPECT_EQ(link.controller.get_reply_copy_count(), 1);
}

TEST(LinkControllerTest, AnActivationFitsASlowLink) {
  ScriptedLink link;
  link.activity = kIdle;
  link.transfer_time = 300ms;
  link.run_exchanges(100, 0ms);
  EXPECT_NEAR(static_cast<double>(link.controller.get_observation_budget(kActive)), 20'000, 100);
}

TEST(LinkControllerTest, FollowsTheMeanLevelOnlyBehindAQueue) {
  ScriptedLink mislabeled_link;
  mislabeled_link.receive_mean_level(3);
  EXPECT_TRUE(mislabeled_link.has_nominal_demand());

  ScriptedLink link;
  link.run_exchanges(1, 5ms);
  link.receive_mean_level(NAN);
  ASSERT_TRUE(link.has_nominal_demand());
  link.receive_mean_level(3);
  EXPECT_EQ(link.get_report().degradation(), proto::LINK_DEGRADATION_IDLE);
}

}  // namespace
}  // namespace fleetbrain
