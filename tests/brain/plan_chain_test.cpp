#include "brain/plan_chain.h"

#include <gmock/gmock.h>

#include "brain/robot_entry.h"

namespace fleetbrain {
namespace {

constexpr RobotTime kRobotStart{100s};
constexpr BrainTime kBrainStart{7s};

// One joint. Every time counts from the first observation.
class PlanChainTest : public testing::Test {
 protected:
  // From `position`, for 1 s.
  static Trajectory make_chunk(float position, float velocity) {
    return {1,
            500ms,
            {position, position + velocity / 2, position + velocity},
            {velocity, velocity, velocity}};
  }
  static MotionPlan make_motion(float velocity) {
    MotionPlan motion;
    motion.clear_knots(1);
    motion.append_knot(kRobotStart, std::array{0.0F}, std::array{velocity});
    motion.append_knot(kRobotStart + 1s, std::array{velocity}, std::array{velocity});
    return motion;
  }

  bool dispatch_request(MotionPlan motion, Duration splice_delay = 100ms) {
    if (!chain.adopt_plan(joints, request, motion)) {
      return false;
    }
    chain.fill_input(joints, request, splice_delay, input);
    return true;
  }
  std::optional<ChunkStamp> stamp_chunk(Duration time, const Trajectory& chunk) {
    return chain.stamp_chunk(kBrainStart + time, joints, request, chunk);
  }
  void advance_request(Duration gap) {
    ++request.sequence.value;
    request.observation_time += gap;
    request.origin_time += gap;
  }
  // The arm moves at 1 rad/s, and chunk 11 reverses it at 100 ms.
  void send_reversal() {
    ASSERT_TRUE(dispatch_request(make_motion(1)));
    ASSERT_TRUE(stamp_chunk(50ms, make_chunk(0.1F, -1)));
  }

  std::vector<JointSpecification> joints{{"joint", JointType::kRevolute, -10, 10, 2, 10}};
  RequestContext request{.sequence = PlanSequence{11},
                         .epoch = Epoch{1},
                         .plan_sequence = PlanSequence{10},
                         .observation_time = kRobotStart,
                         .min_delay = 10ms,
                         .max_delay = 700ms,
                         .horizon = 800ms,
                         .coverage = 300ms,
                         .min_margin = 10ms,
                         .margin = 20ms,
                         .origin_time = kBrainStart};
  PlanChain chain;
  PolicyInput input;
};

auto match_stamp(Duration start_delay, Duration trimmed_time, std::uint64_t parent_sequence = 10) {
  return testing::Optional(
      testing::AllOf(testing::Field(&ChunkStamp::start_delay, start_delay),
                     testing::Field(&ChunkStamp::trimmed_time, trimmed_time),
                     testing::Field(&ChunkStamp::parent_sequence, PlanSequence{parent_sequence})));
}

auto match_positions(const std::vector<float>& expected) {
  return testing::Pointwise(testing::FloatNear(1e-6F), expected);
}

// A worker's thread can fill its inputs after the core has dispatched a newer request.
TEST_F(PlanChainTest, FillingASupersededInputKeepsTheNewerSpliceTime) {
  MotionPlan motion = make_motion(1);
  ASSERT_TRUE(chain.adopt_plan(joints, request, motion));
  request.is_recorded = true;
  const RequestContext old_request = request;
  advance_request(0ms);
  ASSERT_TRUE(dispatch_request(make_motion(1)));
  chain.fill_input(joints, old_request, 40ms, input);
  EXPECT_FALSE(chain.stamp_chunk(kBrainStart + 50ms, joints, old_request, make_chunk(0.04F, 1)));
  const std::optional<ChunkStamp> stamp = stamp_chunk(50ms, make_chunk(0.1F, -1));
  EXPECT_THAT(stamp, match_stamp(100ms, 0ms));
  EXPECT_EQ(stamp.value_or(ChunkStamp{}).input_summary.delay, 100ms);
}

TEST_F(PlanChainTest, GivesThePolicyTheMotionBeforeAndAfterTheSplice) {
  ASSERT_TRUE(dispatch_request(make_motion(1)));
  EXPECT_EQ(input.delay, 100ms);
  EXPECT_THAT(input.committed_motion.positions, match_positions({0, 0.05F, 0.1F}));
  EXPECT_THAT(input.previous_plan.positions, match_positions({0.1F, 0.15F, 0.2F, 0.25F, 0.3F}));
  advance_request(250ms);
  request.coverage = 50ms;
  ASSERT_TRUE(dispatch_request(make_motion(1)));
  EXPECT_TRUE(input.previous_plan.positions.empty());
}

TEST_F(PlanChainTest, MovingArmStartsAtTheSpliceOrIsTrimmedByAtMost50Ms) {
  for (const auto& [time, trimmed_time] :
       {std::pair{5ms, 0ms}, std::pair{80ms, 0ms}, std::pair{81ms, 1ms}, std::pair{130ms, 50ms}}) {
    chain = {};
    ASSERT_TRUE(dispatch_request(make_motion(1)));
    EXPECT_THAT(stamp_chunk(time, make_chunk(0.1F, -1)),
                match_stamp(100ms + trimmed_time, trimmed_time));
  }
}

TEST_F(PlanChainTest, LongerOverrunNeedsAChunkThatAgreesWithThePlan) {
  ASSERT_TRUE(dispatch_request(make_motion(1)));
  EXPECT_FALSE(stamp_chunk(131ms, make_chunk(0.1F, -1)));
  EXPECT_THAT(stamp_chunk(200ms, make_chunk(0.1F, 1)), match_stamp(220ms, 120ms));
}

// Beyond the coverage of 300 ms, the margin shrinks to min_margin.
TEST_F(PlanChainTest, ArmAtRestStartsUntrimmedAtTheEarliestTime) {
  for (const auto& [time, start_delay] : {std::pair{5ms, 25ms}, std::pair{200ms, 220ms},
                                          std::pair{285ms, 300ms}, std::pair{690ms, 700ms}}) {
    chain = {};
    ASSERT_TRUE(dispatch_request(make_motion(0)));
    EXPECT_FALSE(stamp_chunk(691ms, make_chunk(0, 1)));
    EXPECT_THAT(stamp_chunk(time, make_chunk(0, 1)), match_stamp(start_delay, 0ms));
  }
}

TEST_F(PlanChainTest, ChainsARequestToTheChunkInFlight) {
  send_reversal();
  advance_request(60ms);
  ASSERT_TRUE(dispatch_request(make_motion(1)));
  EXPECT_EQ(request.coverage, 740ms);
  EXPECT_NEAR(input.committed_motion.positions.back(), 0.04, 1e-6);
  EXPECT_THAT(stamp_chunk(100ms, make_chunk(0.04F, -1)), match_stamp(100ms, 0ms, 11));
}

TEST_F(PlanChainTest, DoesNotChainToAChunkThatHasMissedItsStart) {
  send_reversal();
  advance_request(101ms);
  ASSERT_TRUE(dispatch_request(make_motion(1)));
  EXPECT_NEAR(input.committed_motion.positions.back(), 0.201, 1e-6);
  EXPECT_THAT(stamp_chunk(150ms, make_chunk(0.201F, 1)), match_stamp(100ms, 0ms, 10));
}

TEST_F(PlanChainTest, OmittedMotionIsTheOwnChunkOfTheSameEpochAndScene) {
  send_reversal();
  advance_request(200ms);
  request.plan_sequence = PlanSequence{11};
  const RequestContext valid_request = request;
  request.epoch = Epoch{2};
  EXPECT_FALSE(dispatch_request({}));
  request = valid_request;
  request.scene_version = 1;
  EXPECT_FALSE(dispatch_request({}));
  request = valid_request;
  ASSERT_TRUE(dispatch_request({}));
  EXPECT_THAT(input.committed_motion.positions, match_positions({0, -0.05F, -0.1F}));
}

TEST_F(PlanChainTest, OwnPlanBrakesAtItsExpiry) {
  send_reversal();
  advance_request(750ms);
  request.plan_sequence = PlanSequence{11};
  ASSERT_TRUE(dispatch_request({}));
  EXPECT_THAT(input.committed_motion.positions, match_positions({-0.55F, -0.6F, -0.6375F}));
}

TEST_F(PlanChainTest, LostMotionTimeDelaysTheChunkInFlight) {
  request.motion_lag_us = UINT32_MAX - 5'000;
  send_reversal();
  advance_request(60ms);
  request.motion_lag_us += 20'000;
  for (int repetition = 0; repetition < 2; ++repetition) {
    ASSERT_TRUE(dispatch_request(make_motion(1)));
    EXPECT_NEAR(input.committed_motion.positions.back(), 0.06, 1e-6);
  }
}

TEST_F(PlanChainTest, LostMotionTimeDoesNotDelayTheBraking) {
  send_reversal();
  advance_request(750ms);
  request.plan_sequence = PlanSequence{11};
  request.motion_lag_us = 50'000;
  ASSERT_TRUE(dispatch_request({}));
  EXPECT_THAT(input.committed_motion.positions, match_positions({-0.5F, -0.55F, -0.5875F}));
}

TEST_F(PlanChainTest, ChunkThatStartsBeforeItsParentReplacesIt) {
  ASSERT_TRUE(dispatch_request(make_motion(1), 600ms));
  ASSERT_THAT(stamp_chunk(50ms, make_chunk(0.6F, -1)), match_stamp(600ms, 0ms));
  advance_request(60ms);
  ASSERT_TRUE(dispatch_request(make_motion(1)));
  EXPECT_THAT(stamp_chunk(100ms, make_chunk(0.16F, -1)), match_stamp(100ms, 0ms, 11));
  advance_request(101ms);  // The child has missed its start.
  ASSERT_TRUE(dispatch_request(make_motion(1)));
  EXPECT_NEAR(input.committed_motion.positions.back(), 0.261, 1e-6);
}

TEST_F(PlanChainTest, PositionStepBetweenKnotsGivesNoUnreachableVelocity) {
  for (const auto& [offset, max_velocity] : {std::pair<Duration, double>{2us, 0}, {6ms, 0.061}}) {
    MotionPlan motion;
    motion.clear_knots(1);
    motion.append_knot(kRobotStart + 100ms - offset, std::array{0.0F}, std::array{0.0F});
    motion.append_knot(kRobotStart + 100ms + offset, std::array{0.05F}, std::array{0.0F});
    ASSERT_TRUE(dispatch_request(motion));
    EXPECT_LE(input.committed_motion.velocities.back(), max_velocity);
  }
}

TEST_F(PlanChainTest, NewerComputationSupersedesTheRunningOne) {
  ASSERT_TRUE(dispatch_request(make_motion(1)));
  const RequestContext first_request = request;
  advance_request(10ms);
  ASSERT_TRUE(dispatch_request(make_motion(1)));
  request = first_request;
  EXPECT_FALSE(stamp_chunk(50ms, make_chunk(0.1F, 1)));
}

TEST_F(PlanChainTest, RestampedChunkKeepsItsTimingAndNamesNoParent) {
  send_reversal();
  EXPECT_FALSE(chain.restamp_chunk(kBrainStart + 100ms, joints, kRobotStart + 100ms));
  ASSERT_TRUE(chain.restamp_chunk(kBrainStart + 110ms, joints, kRobotStart + 110ms));
  const SentChunk* chunk = chain.find_sent_chunk(kBrainStart + 110ms, request.sequence);
  ASSERT_NE(chunk, nullptr);
  EXPECT_THAT(std::optional(chunk->stamp), match_stamp(130ms, 30ms, 11));
}

TEST_F(PlanChainTest, ResendsAChunkFromTheAwaitedSequenceOnWhileTheArmFollowsItsParent) {
  send_reversal();
  EXPECT_NE(chain.find_sent_chunk(kBrainStart + 290ms, PlanSequence{10}), nullptr);
  EXPECT_EQ(chain.find_sent_chunk(kBrainStart + 290ms, PlanSequence{12}), nullptr);
  EXPECT_EQ(chain.find_sent_chunk(kBrainStart + 290ms, PlanSequence{}), nullptr);
  EXPECT_EQ(chain.find_sent_chunk(kBrainStart + 291ms, request.sequence), nullptr);
}

TEST_F(PlanChainTest, ResendsAChunkOnceInEachRoundTrip) {
  send_reversal();
  for (const Duration time : {60ms, 69ms, 70ms}) {
    EXPECT_EQ(chain.restamp_chunk(kBrainStart + time, joints, kRobotStart + time), time != 69ms);
  }
}

TEST_F(PlanChainTest, ChainsARequestToAResentChunk) {
  send_reversal();
  ASSERT_TRUE(chain.restamp_chunk(kBrainStart + 110ms, joints, kRobotStart + 110ms));
  advance_request(120ms);
  ASSERT_TRUE(dispatch_request(make_motion(1)));
  EXPECT_THAT(stamp_chunk(130ms, make_chunk(-0.02F, -1)), match_stamp(100ms, 0ms, 11));
}

// Chunk 9 was dropped before the chain restarted at plan 8, and chunk 10 was in flight then.
TEST_F(PlanChainTest, ChunksFromBeforeARestartDoNotRestartTheChainAgain) {
  for (const std::uint64_t dropped_sequence : {9, 11}) {
    chain = {};
    request.sequence = PlanSequence{11};
    request.plan_sequence = PlanSequence{8};
    send_reversal();
    advance_request(60ms);
    request.plan_sequence = PlanSequence{10};
    request.dropped_sequence = PlanSequence{dropped_sequence};
    EXPECT_EQ(dispatch_request({}), dropped_sequence == 9);
  }
}

TEST(ClockMappingTest, UsesTheFastestPacketUntilItExpires) {
  ClockMapping mapping;
  mapping.record_sample(BootCount{1}, kRobotStart, kBrainStart);
  for (Duration time = 100ms; time <= 8100ms; time += 100ms) {
    EXPECT_TRUE(time > 4s || mapping.to_brain_time(kRobotStart) == kBrainStart);
    mapping.record_sample(BootCount{1}, kRobotStart + time, kBrainStart + time + 30ms);
  }
  EXPECT_EQ(mapping.to_brain_time(kRobotStart), kBrainStart + 30ms);
  mapping.record_sample(BootCount{1}, kRobotStart + 1min, kBrainStart + 1min + 50ms);
  EXPECT_EQ(mapping.to_robot_time(kBrainStart + 50ms), kRobotStart);
}

TEST(ClockMappingTest, StartsAgainAtABootAndIgnoresReplaysOfAnEarlierOne) {
  ClockMapping mapping;
  mapping.record_sample(BootCount{1}, kRobotStart + 1h, kBrainStart - 1s);
  mapping.record_sample(BootCount{2}, kRobotStart, kBrainStart);
  mapping.record_sample(BootCount{1}, kRobotStart + 1h, kBrainStart + 1s);
  EXPECT_EQ(mapping.to_brain_time(kRobotStart), kBrainStart);
}

}  // namespace
}  // namespace fleetbrain
