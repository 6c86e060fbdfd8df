#include "replay/input_replayer.h"

#include <gtest/gtest.h>

#include "protocol/conversion.h"

namespace fleetbrain {
namespace {

// The robot is at rest and has accepted every chunk. The policy's state counts its calls.
class InputReplayerTest : public testing::Test {
 protected:
  // Returns the state of the rebuilt input. A `parent_gap` of 0 marks a chunk that was sent again
  // after its start time.
  std::string replay_exchange(std::uint64_t parent_gap) {
    constexpr Duration kDelay = 50ms;
    constexpr Duration kStep = 100ms;
    const Trajectory rest{1, kStep, {0, 0}, {0, 0}};
    ++sequence_;
    proto::ChunkRequest request;
    request.set_sequence(sequence_);
    request.set_chunk_gap(1);
    request.set_observation_time_ns(kStep.count() * sequence_);
    request.set_delay_ns(kDelay.count());
    request.set_horizon_ns(Duration{800ms}.count());
    request.add_joint_positions(0);
    request.add_joint_velocities(0);
    encode_trajectory(rest, *request.mutable_committed_motion());
    request.mutable_policy_state()->set_is_omitted(sequence_ > 1);

    proto::Chunk chunk;
    chunk.set_sequence(sequence_);
    chunk.set_parent_gap(parent_gap);
    chunk.set_start_delay_ns(kDelay.count());
    encode_trajectory(rest, *chunk.mutable_trajectory());
    chunk.mutable_input_summary()->set_delay_ns(kDelay.count());
    chunk.mutable_input_summary()->set_plan_step_ns(kStep.count());
    chunk.mutable_policy_state()->set_data(std::to_string(sequence_));

    const Result<InputFidelity> fidelity = replayer_.rebuild_input(request, chunk);
    EXPECT_TRUE(fidelity && *fidelity != InputFidelity::kNone) << "sequence=" << sequence_;
    return replayer_.get_input().state;
  }

 private:
  InputReplayer replayer_{SiteId{0}, RobotId{1}, {{"joint", JointType::kRevolute, -1, 1, 1, 1}}};
  std::uint32_t sequence_ = 0;
};

TEST_F(InputReplayerTest, ResentChunkGetsTheStateOfItsPlansParent) {
  EXPECT_EQ(replay_exchange(/*parent_gap=*/1), "");
  EXPECT_EQ(replay_exchange(/*parent_gap=*/1), "1");
  EXPECT_EQ(replay_exchange(/*parent_gap=*/0), "2");
  EXPECT_EQ(replay_exchange(/*parent_gap=*/1), "3");
}

}  // namespace
}  // namespace fleetbrain
