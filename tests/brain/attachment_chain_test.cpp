#include "brain/attachment_chain.h"

#include <gmock/gmock.h>

#include <cmath>

#include "brain/brain_harness.h"
#include "protocol/attachments.h"
#include "protocol/chunk_timing.h"

namespace fleetbrain {
namespace {

constexpr const char* kOmitted = "(omitted)";

// The policy appends "x" to the state.
class AttachmentChainTest : public testing::Test, protected BrainHarness {
 protected:
  AttachmentChainTest() {
    add_robot().has_task = true;
    modify_chunk = [this](const PolicyInput& input, PolicyChunk& chunk) {
      chunk.state = input.state + "x";
      chunk.outputs = outputs;
    };
  }

  // Returns the reply.
  proto::DownlinkMessage send_request(const std::optional<std::string>& state) {
    proto::UplinkMessage message = make_request(robots[0]);
    proto::ChunkRequest& request = *message.mutable_chunk_request();
    request.MergeFrom(request_fields);
    if (state) {
      request.mutable_policy_state()->set_is_omitted(*state == kOmitted);
      request.mutable_policy_state()->set_data(*state == kOmitted ? "" : *state);
    }
    send_message(robots[0], message);
    run_for(40ms);
    return robots[0].replies.back();
  }
  std::string request_state(const std::optional<std::string>& state) {
    return send_request(state).chunk().policy_state().data();
  }

  std::vector<OutputSeries> outputs{{"force", {{0ms, 1}, {100ms, 2}}}, {"done", {{1min, 1}}}};
  proto::ChunkRequest request_fields;
};

TEST_F(AttachmentChainTest, StateComesFromTheRequestOrTheBrainsCopy) {
  EXPECT_TRUE(send_request(kOmitted).go_local().needs_policy_state());
  EXPECT_EQ(request_state("a"), "ax");
  EXPECT_EQ(request_state(kOmitted), "axx");
  EXPECT_EQ(request_state(""), "x");
}

TEST_F(AttachmentChainTest, ChunkInFlightPassesItsStateWithinItsAttempt) {
  request_fields.set_delay_ns(Duration{300ms}.count());
  EXPECT_EQ(request_state("a"), "ax");
  robots[0].accepted_sequence = 0;
  EXPECT_EQ(request_state("a"), "axx");
  robots[0].accepted_sequence = 0;
  request_fields.mutable_task()->set_attempt(2);
  EXPECT_EQ(request_state(std::nullopt), "x");
}

TEST_F(AttachmentChainTest, StateAndCacheDoNotReachAnotherModelVersion) {
  model_version = "v1";
  cache_config.emplace();
  update_config({}, 8);
  EXPECT_EQ(request_state("a"), "x");
  request_fields.mutable_policy_state()->set_model_version_hash(hash_model_version("v1"));
  EXPECT_EQ(request_state("a"), "ax");
  EXPECT_EQ(robots[0].replies.back().chunk().policy_state().model_version_hash(),
            hash_model_version("v1"));
  const std::uint64_t old_cache_id = newest_input.cache.value().id;

  proto::LedgerResponse response;
  proto::ModelDirective& directive = *response.mutable_load_report_reply()->mutable_model();
  directive.set_target_version("v2");
  directive.mutable_rollout()->set_id(1);
  directive.mutable_rollout()->set_new_version("v2");
  for (int index = 0; index < 400 && core->get_status(now).model_version != "v2"; ++index) {
    for (const auto& [request_id, request] : std::exchange(ledger_requests, {})) {
      core->handle_ledger_response(now, request_id, response);
    }
    run_for(100ms);
  }
  ASSERT_EQ(core->get_status(now).model_version, "v2");
  modify_chunk = [](const PolicyInput& input, PolicyChunk& chunk) {
    EXPECT_EQ(input.state, "") << "is_calibration=" << input.is_calibration;
    chunk.state = "y";
  };
  core->handle_worker_ready(now, 0);
  run_for(1s);
  EXPECT_TRUE(send_request(kOmitted).go_local().needs_policy_state());
  EXPECT_EQ(request_state("ax"), "y");
  EXPECT_NE(newest_input.cache.value().id, old_cache_id);
}

TEST_F(AttachmentChainTest, BrainsCopyOfAStateEndsWithItsModelVersion) {
  AttachmentChain chain;
  PolicyInput input;
  RequestContext request;
  request.sequence = request.plan_sequence = PlanSequence{1};
  request.state_source = StateSource::kOwner;
  chain.resolve_state(request, request.sequence, /*model_version_hash=*/1, input);
  chain.record_chunk(request, {{}, {}, "a"});
  EXPECT_TRUE(chain.resolve_state(request, request.sequence, 1, input));
  EXPECT_EQ(input.state, "a");
  EXPECT_FALSE(chain.resolve_state(request, request.sequence, 2, input));
  EXPECT_EQ(input.state, "");
}

TEST_F(AttachmentChainTest, LostChunksDoNotAdvanceTheState) {
  const std::uint64_t accepted_sequence = send_request("a").chunk().sequence();
  for (std::size_t index = 0; index < 2 * AttachmentChain::kMaxEntryCount; ++index) {
    robots[0].accepted_sequence = accepted_sequence;
    ASSERT_EQ(request_state(kOmitted), "axx");
  }
}

TEST_F(AttachmentChainTest, RepeatedChunkHasItsAttachments) {
  proto::Probe probe;
  probe.set_awaited_sequence(send_request("a").chunk().sequence());
  reset_counts();
  send_probe(robots[0], probe);
  const proto::Chunk& chunk = robots[0].replies.front().chunk();
  std::vector<OutputSeries> decoded_outputs;
  ASSERT_TRUE(decode_outputs(chunk, decoded_outputs));
  EXPECT_EQ(decoded_outputs, outputs);
  EXPECT_EQ(chunk.policy_state().data(), "ax");
}

TEST_F(AttachmentChainTest, OwnerKeepsTheStateOfAnSdkThatKeepsNone) {
  request_fields.mutable_task()->set_has_permit(true);
  EXPECT_EQ(request_state(std::nullopt), "x");
  EXPECT_EQ(request_state(std::nullopt), "xx");
  EXPECT_EQ(newest_input.task.value_or(PolicyTask{}).pick_state, PickState::kPermitted);
  request_fields.mutable_task()->set_task_id("another");
  EXPECT_EQ(request_state(std::nullopt), "x");
}

TEST_F(AttachmentChainTest, OnlyAReplayedInputIsACalibration) {
  const std::uint64_t sequence = send_request("a").chunk().sequence();
  EXPECT_EQ(newest_input.sequence.value, sequence);
  EXPECT_FALSE(newest_input.is_calibration);
  run_for(1s);
  EXPECT_TRUE(newest_input.is_calibration);
  send_request("a");
  EXPECT_FALSE(newest_input.is_calibration);
}

TEST_F(AttachmentChainTest, InvalidAttachmentRefusesOnlyItsRobot) {
  const OutputSeries valid{"done", {{0ms, 1}}};
  const std::vector<std::tuple<std::vector<OutputSeries>, std::size_t, std::string>> cases = {
      {{}, kMaxPolicyStateBytes + 1, "16385 bytes, expected at most 16384"},
      {std::vector(kMaxOutputCount + 1, valid), 0, "17 outputs, expected at most 16"},
      {{valid, valid}, 0, R"(two outputs named "done")"},
      {{{"grip force", valid.samples}}, 0, R"(name "grip force" is not)"},
      {{{"done", {}}}, 0, "0 samples"},
      {{{"done", std::vector<OutputSample>(kMaxOutputSampleCount + 1)}}, 0, "257 samples"},
      {{{"done", {{-1ns, 1}}}}, 0, "times that do not ascend"},
      {{{"done", {{2ms, 1}, {1ms, 1}}}}, 0, "times that do not ascend"},
      {{{"done", {{1min + 1ns, 1}}}}, 0, "within 0 to 60 s"},
      {{{"done", {{0ms, INFINITY}}}}, 0, "not finite"}};
  Robot& other_robot = add_robot();
  for (const auto& entry : cases) {
    modify_chunk = [&](const PolicyInput& input, PolicyChunk& chunk) {
      if (input.robot_id == RobotId{0}) {
        chunk.outputs = std::get<0>(entry);
        chunk.state.resize(std::get<1>(entry));
      }
    };
    send_message(other_robot, make_request(other_robot));
    const proto::GoLocal refusal = send_request(std::nullopt).go_local();
    EXPECT_EQ(refusal.reason(), proto::GoLocal::REASON_INPUT_REFUSED);
    EXPECT_THAT(refusal.detail(), testing::HasSubstr(std::get<2>(entry)));
    run_for(60ms);
  }
  EXPECT_EQ(other_robot.chunk_count, cases.size());
}

TEST(AttachmentOrderTest, ChunkKeepsItsAttachmentsWhenALaterBootsComputationStarts) {
  AttachmentChain chain;
  chain.record_chunk({.sequence = PlanSequence{5}}, {{}, {}, "a"});
  PolicyInput input;
  ASSERT_TRUE(chain.resolve_state({.plan_sequence = PlanSequence{9}}, PlanSequence{9},
                                  /*model_version_hash=*/0, input));
  proto::Chunk message;
  chain.encode_attachments(PlanSequence{5}, message);
  EXPECT_EQ(message.policy_state().data(), "a");
}

}  // namespace
}  // namespace fleetbrain
