// A chunk's outputs in the tick, and its policy state in later requests.

#include <gmock/gmock.h>

#include "protocol/attachments.h"
#include "robot/robot_fixture.h"

namespace fleetbrain {
namespace {

bool has_state(const proto::ChunkRequest& request) {
  return request.policy_state().is_omitted() || !request.policy_state().data().empty();
}

class AttachmentTest : public RobotFixture {
 protected:
  AttachmentTest() {
    for (ScriptedBrain& brain : cluster.brains) {
      brain.modify_reply = [this](const proto::ChunkRequest& request,
                                  proto::DownlinkMessage& reply) {
        proto::Chunk& chunk = *reply.mutable_chunk();
        encode_outputs(outputs, chunk);
        const OutputSeries attempt{"attempt",
                                   {{0ms, static_cast<float>(request.task().attempt())}}};
        encode_outputs({&attempt, 1}, chunk);
        chunk.mutable_policy_state()->set_data(std::to_string(request.sequence()) + state_padding);
        modify_reply(reply);
      };
    }
  }

  [[nodiscard]] proto::ChunkRequest get_newest_request() const {
    return cluster.find_messages(kRequestCase).back().message.chunk_request();
  }
  proto::ChunkRequest run_until_request() {
    const std::uint64_t request_count = cluster.get_status().counters.request_count;
    EXPECT_TRUE(cluster.run_until(
        [&] { return cluster.get_status().counters.request_count > request_count; }));
    return get_newest_request();
  }
  // The next chunk is the last: every later request is refused for `reason`.
  void send_last_chunk(const std::function<void(proto::Chunk&)>& modify,
                       proto::GoLocal::Reason reason = proto::GoLocal::REASON_SHED) {
    modify_reply = [=, this](proto::DownlinkMessage& reply) {
      if (last_sequence != PlanSequence{}) {
        return refuse_request(reply, reason);
      }
      last_sequence = PlanSequence{reply.chunk().sequence()};
      modify(*reply.mutable_chunk());
    };
    ASSERT_TRUE(cluster.run_until([&] { return cluster.ticks.back().sequence == last_sequence; }));
  }

  std::vector<OutputSeries> outputs;
  std::string state_padding;
  std::function<void(proto::DownlinkMessage&)> modify_reply = [](auto& /*reply*/) {};
  PlanSequence last_sequence;
};

TEST_F(AttachmentTest, OutputsFollowATrimmedTrajectoryUntilTheChunkExpires) {
  outputs = {{"force", {{0ms, 1}, {10ms, 2}, {100ms, 3}}}, {"done", {{200ms, 1}}}};
  Duration origin_delay{};
  send_last_chunk([&](proto::Chunk& chunk) {
    origin_delay = Duration{chunk.start_delay_ns()};
    chunk.set_trimmed_ns(Duration{30ms}.count());
    chunk.set_start_delay_ns((origin_delay + 30ms).count());
  });
  const std::size_t first_index = cluster.ticks.size() - 1;
  const RobotTime origin = cluster.ticks.back().observation_time + origin_delay;
  cluster.run_for(1s);
  for (const TickRecord& tick : std::span(cluster.ticks).subspan(first_index)) {
    std::map<std::string, double> expected;
    if (tick.source == CommandSource::kChunk) {
      expected = {{"attempt", 0}, {"force", tick.time < origin + 100ms ? 2 : 3}};
      if (tick.time >= origin + 200ms) {
        expected["done"] = 1;
      }
    }
    ASSERT_EQ(tick.outputs, expected) << (tick.time - origin).count();
  }
  EXPECT_EQ(cluster.ticks.back().source, CommandSource::kFallback);
}

TEST_F(AttachmentTest, StallDelaysAnOutputLikeItsWaypoint) {
  outputs = {{"done", {{50ms, 1}}}};
  send_last_chunk([](auto& /*chunk*/) {});
  cluster.runs_ticks = false;
  cluster.run_for(80ms);
  cluster.runs_ticks = true;
  cluster.run_for(30ms);
  EXPECT_EQ(cluster.ticks.back().sequence, last_sequence);
  EXPECT_FALSE(cluster.ticks.back().outputs.contains("done"));
  cluster.run_for(30ms);
  EXPECT_TRUE(cluster.ticks.back().outputs.contains("done"));
}

TEST_F(AttachmentTest, SupersededOrVoidedChunkHasNoOutputs) {
  outputs = {{"done", {{200ms, 1}}}};
  cluster.run_for(1s);
  send_last_chunk([](auto& /*chunk*/) {});
  cluster.get_core().notify_scene_change();
  cluster.run_for(1s);
  for (const TickRecord& tick : cluster.ticks) {
    ASSERT_EQ(tick.outputs.size(), tick.source == CommandSource::kChunk ? 1 : 0);
  }
}

TEST_F(AttachmentTest, NeitherOutputsNorStateReachAnotherAttempt) {
  cluster.brains[0].min_delay = 250ms;  // Chunks of each attempt still run during the next.
  for (const int attempt : {1, 2}) {
    const RobotTime assignment_time = cluster.get_time();
    const std::size_t first_index = cluster.ticks.size();
    cluster.assign_task("task");
    ASSERT_TRUE(cluster.run_until(PickState::kAssigned));
    EXPECT_EQ(cluster.ticks.back().source, CommandSource::kChunk);
    cluster.run_for(1s);
    for (const TickRecord& tick : std::span(cluster.ticks).subspan(first_index)) {
      ASSERT_THAT(tick.outputs, testing::Each(testing::Pair(
                                    "attempt", tick.pick_state == PickState::kIdle ? 0 : attempt)));
    }
    EXPECT_FALSE(cluster.ticks.back().outputs.empty());
    const std::vector<SentMessage> requests = cluster.find_messages(kRequestCase, assignment_time);
    const auto first_request = std::ranges::find(requests, attempt, [](const SentMessage& sent) {
      return static_cast<int>(sent.message.chunk_request().task().attempt());
    });
    EXPECT_FALSE(has_state(first_request->message.chunk_request()));
    EXPECT_TRUE(has_state(get_newest_request()));
    ASSERT_TRUE(cluster.get_core().report_outcome(PickOutcome::kFailed));
  }
}

TEST_F(AttachmentTest, RequestsReportThePickState) {
  const auto get_state = [&] {
    return static_cast<PickState>(run_until_request().task().pick_state());
  };
  cluster.assign_task("task");
  ASSERT_TRUE(cluster.run_until(PickState::kAssigned));
  EXPECT_EQ(get_state(), PickState::kAssigned);
  cluster.permit_duration = 0s;
  ASSERT_TRUE(cluster.get_core().request_permit());
  EXPECT_EQ(get_state(), PickState::kPermitRequested);
  cluster.permit_duration = 3s;
  ASSERT_TRUE(cluster.run_until([&] { return get_newest_request().task().has_permit(); }));
  EXPECT_EQ(static_cast<PickState>(get_newest_request().task().pick_state()),
            PickState::kPermitted);
  move_gripper(0);
  EXPECT_EQ(get_state(), PickState::kGrasping);
  ASSERT_TRUE(cluster.run_until(PickState::kPermitSpent));
  EXPECT_EQ(get_state(), PickState::kPermitSpent);
  cluster.arm_goal = cluster.ticks.back().arm_position;
  cluster.run_for(3s);
  cluster.reboot_robot();
  EXPECT_EQ(get_state(), PickState::kInterrupted);
}

TEST_F(AttachmentTest, InvalidOutputRefusesTheChunk) {
  outputs = {{"force", {{0ms, NAN}}}};
  cluster.run_for(1s);
  EXPECT_EQ(cluster.ticks.back().source, CommandSource::kFallback);
  EXPECT_TRUE(cluster.run_until([&] {
    return cluster.get_status().refusal.ends_with(R"("force" has a value that is not finite)");
  }));
}

TEST_F(AttachmentTest, LargestStateIsSentOnlyToANewOwner) {
  state_padding.resize(kMaxPolicyStateBytes -
                       std::to_string(get_newest_request().sequence()).size());
  cluster.run_for(1s);
  send_last_chunk([](auto& /*chunk*/) {});
  modify_reply = [](auto& /*reply*/) {};
  cluster.brains[0].is_silent = true;
  cluster.run_for(1s);
  std::vector<SentMessage> requests = cluster.find_messages(kRequestCase, start_time);
  std::erase_if(requests, [](const SentMessage& sent) {
    EXPECT_TRUE(has_state(sent.message.chunk_request()));
    return sent.message.chunk_request().policy_state().data().empty();
  });
  ASSERT_EQ(requests.size(), 1);
  EXPECT_EQ(requests[0].brain_index, 1);
  const proto::PolicyState& state = requests[0].message.chunk_request().policy_state();
  EXPECT_EQ(state.data(), std::to_string(last_sequence.value) + state_padding);
  EXPECT_EQ(cluster.count_fallback_ticks(start_time), 0);
}

TEST_F(AttachmentTest, UnansweredRequestsWithALargeStateBackOff) {
  state_padding.resize(3000);
  cluster.run_for(1s);
  bool is_refused = false;
  modify_reply = [&](proto::DownlinkMessage& reply) {
    refuse_request(reply, proto::GoLocal::REASON_DEADLINE);
    reply.mutable_go_local()->set_needs_policy_state(true);
    if (std::exchange(is_refused, true)) {
      reply.mutable_go_local()->set_sequence(0);  // As if the request were lost.
    }
  };
  cluster.run_for(2s);
  const RobotTime start = cluster.get_time();
  cluster.run_for(2s);
  EXPECT_THAT(cluster.find_messages(kRequestCase, start).size(),
              testing::AllOf(testing::Ge(2), testing::Le(8)));
}

TEST_F(AttachmentTest, OwnerThatLacksTheStateGetsThatOfTheLastAcceptedChunk) {
  send_last_chunk([](auto& /*chunk*/) {});
  modify_reply = [](auto& reply) { reply.mutable_chunk()->set_start_delay_ns(0); };
  ASSERT_TRUE(
      cluster.run_until([&] { return cluster.get_status().counters.late_chunk_count > 0; }));
  modify_reply = [](auto& reply) { refuse_request(reply, proto::GoLocal::REASON_DEADLINE); };
  ASSERT_TRUE(cluster.run_until([&] { return cluster.get_status().counters.go_local_count > 0; }));
  // An overloaded owner must not get larger requests.
  EXPECT_TRUE(run_until_request().policy_state().is_omitted());
  const std::uint64_t refusal_count = cluster.get_status().counters.go_local_count;
  modify_reply = [](auto& reply) {
    refuse_request(reply, proto::GoLocal::REASON_DEADLINE);
    reply.mutable_go_local()->set_needs_policy_state(true);
  };
  ASSERT_TRUE(cluster.run_until(
      [&] { return cluster.get_status().counters.go_local_count > refusal_count; }));
  EXPECT_EQ(run_until_request().policy_state().data(), std::to_string(last_sequence.value));
}

TEST_F(AttachmentTest, StateOutlastsAnOutageButNotALastingInputFault) {
  cluster.is_link_up = false;
  cluster.run_for(5s);
  cluster.is_link_up = true;
  EXPECT_TRUE(has_state(run_until_request()));
  cluster.run_for(1s);
  send_last_chunk([](auto& /*chunk*/) {}, proto::GoLocal::REASON_INPUT_REFUSED);
  ASSERT_TRUE(cluster.run_until([&] { return cluster.get_status().counters.go_local_count > 0; }));
  EXPECT_TRUE(has_state(run_until_request()));
  cluster.run_for(1s);
  const proto::ChunkRequest request = run_until_request();
  EXPECT_TRUE(request.has_policy_state());  // Or the owner would use its copy.
  EXPECT_FALSE(has_state(request));
}

}  // namespace
}  // namespace fleetbrain
