#pragma once

#include <gtest/gtest.h>

#include <cmath>

#include "robot/scripted_cluster.h"

namespace fleetbrain {

inline constexpr auto kRequestCase = &proto::UplinkMessage::has_chunk_request;
inline constexpr auto kProbeCase = &proto::UplinkMessage::has_probe;
inline constexpr auto kSyncCase = &proto::UplinkMessage::has_sync_request;

// Turns a chunk into a refusal of the same request.
inline void refuse_request(proto::DownlinkMessage& reply, proto::GoLocal::Reason reason,
                           Duration retry_after = {}) {
  const proto::Chunk chunk = reply.chunk();
  proto::GoLocal& refusal = *reply.mutable_go_local();
  refusal.set_sequence(chunk.sequence());
  refusal.set_epoch(chunk.epoch());
  refusal.set_brain_id(chunk.brain_id());
  refusal.set_reason(reason);
  refusal.set_retry_after_ns(retry_after.count());
  *refusal.mutable_schedule() = chunk.schedule();
}

// Starts with a robot that has been under cloud control for a second. Every test also checks the
// invariants of the tick over its whole record.
class RobotFixture : public testing::Test {
 protected:
  explicit RobotFixture(RobotOptions options = make_test_options()) : cluster(std::move(options)) {}

  void SetUp() override {
    cluster.run_for(1500ms);
    ASSERT_EQ(cluster.ticks.back().source, CommandSource::kChunk);
    start_time = cluster.get_time();
  }

  void TearDown() override {
    EXPECT_EQ(cluster.tick_allocation_count, 0);
    check_chunk_order();
    check_arm_limits();
  }

  // Applies to one reply of brain 0.
  void modify_next_reply(std::function<void(proto::DownlinkMessage&)> modify) {
    cluster.brains[0].modify_reply = [modify = std::move(modify)](const auto& /*request*/,
                                                                  auto& reply) mutable {
      if (modify) {
        std::exchange(modify, nullptr)(reply);
      }
    };
  }

  void obtain_permit() {
    ASSERT_TRUE(cluster.get_core().request_permit());
    ASSERT_TRUE(cluster.run_until(PickState::kPermitted));
  }

  // Returns the gripper's width after the chunks have had time to reach `goal`.
  double move_gripper(double goal) {
    cluster.gripper_goal = goal;
    cluster.run_for(1200ms);
    return cluster.ticks.back().gripper_width;
  }

  ScriptedCluster cluster;
  RobotTime start_time;

 private:
  void check_chunk_order() const {
    TickRecord previous;
    for (const TickRecord& tick : cluster.ticks) {
      if (tick.source == CommandSource::kChunk) {
        ASSERT_GE(tick.epoch, previous.epoch);
        ASSERT_GE(tick.sequence, previous.sequence);
        ASSERT_LT(tick.time, tick.observation_time + make_test_options().horizon);
        previous = tick;
      }
    }
  }

  void check_arm_limits() const {
    const RobotOptions options = make_test_options();
    const double step = to_seconds(options.tick_period);
    double previous_velocity = 0;
    for (std::size_t index = 1; index < cluster.ticks.size(); ++index) {
      const double velocity =
          (cluster.ticks[index].arm_position - cluster.ticks[index - 1].arm_position) / step;
      ASSERT_LE(std::abs(velocity), options.joints[kArmJoint].max_velocity + 1e-6);
      ASSERT_LE(std::abs(velocity - previous_velocity) / step,
                options.joints[kArmJoint].max_acceleration + 1e-6);
      previous_velocity = velocity;
    }
  }
};

}  // namespace fleetbrain
