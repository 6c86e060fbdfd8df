#include "robot/robot_fixture.h"

namespace fleetbrain {
namespace {

// Brains that announce their hold time, and give idle robots `idle_period`.
void set_idle_schedule(ScriptedCluster& cluster, Duration idle_period) {
  cluster.get_core().set_activity_mode(ActivityMode::kForceIdle);
  for (ScriptedBrain& brain : cluster.brains) {
    brain.schedule.set_expected_hold_time_ns(brain.hold_time.count());
    brain.schedule.set_active_period_ns(Duration{100ms}.count());
    brain.modify_reply = [idle_period](const auto& request, auto& reply) {
      const Duration period = request.activity() == proto::ACTIVITY_IDLE ? idle_period : 100ms;
      reply.mutable_chunk()->mutable_schedule()->set_period_ns(period.count());
      reply.mutable_chunk()->mutable_schedule()->set_next_request_ns(period.count());
    };
  }
}

TEST(IdleScheduleTest, FailoverAndRetryNeedNoFurtherPeriod) {
  for (Duration offset = 0ms; offset < 350ms; offset += 23ms) {
    ScriptedCluster cluster;
    set_idle_schedule(cluster, 350ms);
    cluster.run_for(5s + offset);
    const RobotTime fault_time = cluster.get_time();
    cluster.is_link_up = false;
    cluster.run_for(40ms);
    cluster.is_link_up = true;
    cluster.run_for(2s);
    cluster.brains[0].is_silent = true;
    cluster.run_for(2s);
    EXPECT_EQ(cluster.count_fallback_ticks(fault_time), 0) << offset.count();
    EXPECT_EQ(cluster.get_status().owner_id, BrainId{1});
    EXPECT_LE(cluster.find_messages(kRequestCase, fault_time).size(), 15);
  }
}

TEST(IdleScheduleTest, ActivationSendsAtOnceAndIgnoresTheIdleReplyInFlight) {
  ScriptedCluster cluster;
  set_idle_schedule(cluster, 350ms);
  cluster.run_for(5s);
  const RobotTime idle_time = cluster.get_time();
  ASSERT_TRUE(
      cluster.run_until([&] { return !cluster.find_messages(kRequestCase, idle_time).empty(); }));
  cluster.run_for(20ms);
  const RobotTime activation_time = cluster.get_time();
  cluster.get_core().set_activity_mode(ActivityMode::kForceActive);
  cluster.run_for(25ms);
  EXPECT_EQ(cluster.find_messages(kRequestCase).back().time, activation_time);
  EXPECT_EQ(cluster.get_status().period, 100ms);
}

// Consecutive plans disagree, as the samples of a stochastic policy do.
TEST(OverlappingRequestsTest, ArmRunsNoChunkThatStartsFromAnotherPlansState) {
  RobotOptions options = make_test_options();
  options.horizon = 1s;
  ScriptedCluster cluster(options);
  cluster.brains[0].hold_time = 280ms;
  cluster.brains[0].schedule.set_expected_hold_time_ns(Duration{280ms}.count());
  std::map<PlanSequence, double> start_positions;
  cluster.brains[0].modify_reply = [&](const auto& request, auto& reply) {
    start_positions[PlanSequence{request.sequence()}] =
        reply.chunk().trajectory().positions(kArmJoint);
    cluster.arm_goal = request.sequence() % 7 < 3 ? 50 : -50;
  };
  cluster.run_for(3s);
  const RobotTime start_time = cluster.get_time();
  cluster.run_for(10s);
  EXPECT_EQ(cluster.count_fallback_ticks(start_time), 0);
  PlanSequence sequence;
  for (const TickRecord& tick : cluster.ticks) {
    if (std::exchange(sequence, tick.sequence) != tick.sequence && tick.time > start_time) {
      ASSERT_NEAR(tick.arm_position, start_positions.at(tick.sequence), 0.03);
    }
  }
}

// A link whose round trip is three periods, with the arm at rest.
class LongLinkTest : public testing::Test {
 protected:
  static RobotOptions make_options() {
    RobotOptions options = make_test_options();
    options.horizon = 800ms;
    return options;
  }

  LongLinkTest() {
    cluster.link_delay = 150ms;
    cluster.arm_goal = 0;
    set_idle_schedule(cluster, 100ms);
    cluster.run_for(5s);
  }

  ScriptedCluster cluster{make_options()};
};

TEST_F(LongLinkTest, ChunksThatContinueALostChunkNeverRun) {
  // The first chunk is lost. The brain continues it, 1 rad away, until a request reports a drop.
  int spliced_count = -1;
  bool is_splicing = true;
  cluster.brains[0].modify_reply = [&](const auto& request, auto& reply) {
    is_splicing = is_splicing && !request.has_dropped_chunk();
    reply.mutable_chunk()->set_parent_gap(is_splicing ? 1 : request.chunk_gap());
    if (is_splicing && ++spliced_count == 0) {
      reply.mutable_chunk()->set_sequence(0);
    }
    proto::Trajectory& motion = *reply.mutable_chunk()->mutable_trajectory();
    for (int index = kArmJoint; is_splicing && index < motion.positions_size(); index += 2) {
      motion.set_positions(index, 1);
    }
  };
  cluster.run_for(2s);
  EXPECT_GT(spliced_count, 0);
  EXPECT_EQ(cluster.get_status().counters.dropped_chunk_count, spliced_count);
  EXPECT_FALSE(is_splicing);
  EXPECT_EQ(cluster.ticks.back().source, CommandSource::kChunk);
  EXPECT_EQ(std::ranges::max(cluster.ticks, {}, &TickRecord::arm_position).arm_position, 0);
}

TEST_F(LongLinkTest, FirstRequestIsInTimeAndFailoverTakesThreeRoundTrips) {
  cluster.brains[0].is_silent = true;
  EXPECT_TRUE(cluster.run_until([&] { return cluster.ticks.back().epoch == Epoch{2}; }, 1s));
  EXPECT_EQ(cluster.get_status().counters.late_chunk_count, 0);
}

}  // namespace
}  // namespace fleetbrain
