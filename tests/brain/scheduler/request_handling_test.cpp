#include <gtest/gtest.h>

#include <functional>

#include "brain/brain_harness.h"
#include "protocol/sync_delays.h"

namespace fleetbrain {
namespace {

using proto::GoLocal;

class RequestHandlingTest : public testing::Test, public BrainHarness {
 protected:
  Robot& robot = add_robot();
};

TEST_F(RequestHandlingTest, RepliesToUnknownRobotInOneRoundTrip) {
  const proto::UplinkMessage request = make_request(robot);
  send_message(robot, request);
  run_for(11ms);
  ASSERT_EQ(robot.replies.size(), 1);
  const proto::Chunk& chunk = robot.replies[0].chunk();
  EXPECT_EQ(chunk.sequence(), request.chunk_request().sequence());
  EXPECT_EQ(chunk.epoch(), request.chunk_request().grant().epoch());
  EXPECT_EQ(Duration{chunk.schedule().hold_time_ns()}, 10ms);
}

TEST_F(RequestHandlingTest, IgnoresForgedReplayedAndStalePackets) {
  const std::string packet = seal_message(robot, make_request(robot));
  std::string forged_packet = packet;
  forged_packet.back() ^= 1;
  deliver_packet(forged_packet);
  deliver_packet(packet, 2s);
  run_for(50ms);
  EXPECT_TRUE(robot.replies.empty());
  EXPECT_EQ(core->get_status(now).counters.rejected_packet_count, 1);

  for (int count = 0; count < 2; ++count) {
    deliver_packet(packet);
    run_for(50ms);
    EXPECT_EQ(robot.replies.size(), 1);
  }
}

TEST_F(RequestHandlingTest, RefusesInvalidRequestsBeforeCompute) {
  using Request = proto::ChunkRequest;
  const std::pair<std::function<void(Request&)>, GoLocal::Reason> cases[] = {
      {[](Request& request) { request.mutable_grant()->set_epoch(6); },
       GoLocal::REASON_INVALID_GRANT},
      {[](Request& request) { request.mutable_grant()->set_brain_id(8); },
       GoLocal::REASON_INVALID_GRANT},
      {[](Request& request) { request.set_joint_fingerprint(1); }, GoLocal::REASON_JOINT_MISMATCH},
      {[](Request& request) { request.add_joint_positions(0); }, GoLocal::REASON_INVALID_REQUEST},
      {[](Request& request) { request.clear_committed_motion(); }, GoLocal::REASON_INVALID_REQUEST},
      {[](Request& request) { request.add_tensors()->set_element_type(4); },
       GoLocal::REASON_INVALID_REQUEST},
  };
  for (const auto& [modify_request, expected_reason] : cases) {
    proto::UplinkMessage message = make_request(robot);
    modify_request(*message.mutable_chunk_request());
    reset_counts();
    send_message(robot, message);
    run_for(20ms);
    ASSERT_EQ(robot.replies.size(), 1);
    EXPECT_EQ(robot.replies[0].go_local().reason(), expected_reason);
  }
  EXPECT_TRUE(batch_sizes.empty());
}

TEST_F(RequestHandlingTest, RefusesRequestThatCannotMeetItsStartTime) {
  send_message(robot, make_request(robot));
  run_for(20ms);
  const std::string packet = seal_message(robot, make_request(robot));
  run_for(kDelay - 5ms);
  deliver_packet(packet);
  run_for(1ms);
  EXPECT_EQ(robot.replies.back().go_local().reason(), GoLocal::REASON_DEADLINE);
  EXPECT_EQ(batch_sizes.size(), 1);
}

TEST_F(RequestHandlingTest, WithholdsResultThatHasBecomeLate) {
  batch_base = kDelay;
  send_message(robot, make_request(robot));
  run_for(200ms);
  EXPECT_EQ(robot.chunk_count, 0);
  EXPECT_EQ(robot.go_local_count, 1);
  EXPECT_EQ(core->get_status(now).counters.late_result_count, 1);
}

TEST_F(RequestHandlingTest, KeepsWaitingRequestOnlyIfThatShortensFallback) {
  const struct {
    const char* name;
    Duration coverage;
    std::uint64_t scene_version;
    Duration first_delay;
    bool keeps_first;
  } cases[] = {{"in fallback", 0ms, 0, kDelay, true},
               {"running a chunk", 700ms, 0, kDelay, false},
               {"the first would be late", 0ms, 0, 14ms, false},
               {"the scene has changed", 0ms, 1, kDelay, false}};
  Robot& other_robot = add_robot();
  send_message(robot, make_request(robot));
  run_for(100ms);
  for (const auto& [name, coverage, scene_version, first_delay, keeps_first] : cases) {
    send_message(other_robot, make_request(other_robot));  // Occupies the worker.
    run_for(1ms);
    proto::UplinkMessage first = make_request(robot);
    first.mutable_chunk_request()->set_delay_ns(first_delay.count());
    send_message(robot, first);
    run_for(1ms);
    proto::UplinkMessage second = make_request(robot);
    second.mutable_chunk_request()->set_coverage_ns(coverage.count());
    second.mutable_chunk_request()->set_scene_version(scene_version);
    send_message(robot, second);
    run_for(100ms);
    EXPECT_EQ(robot.replies.back().chunk().sequence(),
              (keeps_first ? first : second).chunk_request().sequence())
        << name;
  }
}

TEST_F(RequestHandlingTest, AddsOnlyChunkInFlightToCommittedMotion) {
  const struct {
    const char* name;
    std::uint64_t chunk_gap;
    Duration round_trip;
    std::uint64_t scene_version;
    float expected_position;
  } cases[] = {{"in flight", 2, 60ms, 0, kPlannedPosition},
               {"received", 1, 60ms, 0, 0},
               {"lost", 2, 10ms, 0, 0},
               {"planned for another scene", 2, 60ms, 1, 0}};
  for (const auto& [name, chunk_gap, round_trip, scene_version, expected_position] : cases) {
    send_message(robot, make_request(robot));
    run_for(50ms);
    proto::UplinkMessage message = make_request(robot);
    message.mutable_chunk_request()->set_chunk_gap(chunk_gap);
    message.mutable_chunk_request()->set_round_trip_ns(round_trip.count());
    message.mutable_chunk_request()->set_scene_version(scene_version);
    send_message(robot, message);
    run_for(200ms);
    // The previous chunk starts between the two waypoints.
    EXPECT_EQ(newest_input.committed_motion.positions, (std::vector<float>{0, expected_position}))
        << name;
  }
}

TEST_F(RequestHandlingTest, ReportsHungWorkerAndRecovers) {
  start_robots(3);
  run_for(1s);
  batch_base = 2s;
  run_for(150ms);
  EXPECT_TRUE(send_probe(robot).can_serve());
  run_for(250ms);
  EXPECT_FALSE(send_probe(robot).can_serve());
  EXPECT_EQ(robots[1].replies.back().go_local().schedule().handover(),
            proto::RequestSchedule::HANDOVER_REQUIRED);
  batch_base = 8ms;
  run_for(2s);
  EXPECT_TRUE(send_probe(robot).can_serve());
}

TEST_F(RequestHandlingTest, DoesNotMistakeOwnPauseForHungWorker) {
  send_message(robot, make_request(robot));
  run_for(1ms);
  now += 2s;
  EXPECT_TRUE(send_probe(robot).can_serve());
}

TEST_F(RequestHandlingTest, ServesWhileDrainingAndRequiresHandover) {
  core->set_draining(now, true);
  send_message(robot, make_request(robot));
  run_for(20ms);
  EXPECT_EQ(robot.replies.back().chunk().schedule().handover(),
            proto::RequestSchedule::HANDOVER_REQUIRED);
  EXPECT_FALSE(send_probe(robot).can_serve());
  EXPECT_EQ(core->get_status(now).robot_count, 1);
  run_for(1s);
  EXPECT_EQ(core->get_status(now).robot_count, 0);
}

TEST_F(RequestHandlingTest, RecycledInputKeepsNothingOfItsEarlierRequest) {
  core->recycle_inputs({{.robot_id = RobotId{77},
                         .joint_positions = {1, 2, 3},
                         .tensors = {{.name = "camera", .data = "pixels"}},
                         .task = PolicyTask{"other", "{}", true}}});
  send_message(robot, make_request(robot));
  run_for(50ms);
  ASSERT_EQ(robot.chunk_count, 1);
  EXPECT_EQ(newest_input.robot_id, robot.identity.robot_id);
  EXPECT_EQ(newest_input.joint_positions, std::vector<float>{0});
  EXPECT_TRUE(newest_input.tensors.empty());
  EXPECT_FALSE(newest_input.task);
}

TEST_F(RequestHandlingTest, ForwardsSyncAndRelaysReply) {
  proto::UplinkMessage message;
  message.mutable_sync_request()->set_sync_id(9);
  send_message(robot, message);
  ASSERT_EQ(ledger_requests.size(), 1);
  const auto& [request_id, request] = *ledger_requests.begin();
  EXPECT_EQ(request.robot_call().sync_request().sync_id(), 9);

  proto::LedgerResponse response;
  response.mutable_sync_reply()->set_sync_id(9);
  core->handle_ledger_response(now, request_id, response);
  ASSERT_EQ(robot.replies.size(), 1);
  EXPECT_EQ(robot.replies[0].sync_reply().sync_id(), 9);
}

TEST_F(RequestHandlingTest, DelaysPeriodicSyncUntilItsDeadlineOrAnotherCall) {
  const auto count_calls = [&] {
    return std::ranges::count_if(ledger_requests,
                                 [](const auto& entry) { return entry.second.has_robot_call(); });
  };
  run_for(1ms);  // Sends the first load report.
  proto::UplinkMessage message;
  message.mutable_sync_request()->set_is_periodic(true);
  send_message(robot, message);
  run_for(kMaxSyncForwardingDelay - 1ms);
  EXPECT_EQ(count_calls(), 0);
  run_for(2ms);
  EXPECT_EQ(count_calls(), 1);

  send_message(robot, message);
  EXPECT_EQ(count_calls(), 1);
  message.mutable_sync_request()->set_is_periodic(false);
  send_message(add_robot(), message);
  EXPECT_EQ(count_calls(), 3);
}

TEST_F(RequestHandlingTest, StopsReplyingToRevokedKey) {
  robot.is_running = true;
  run_for(200ms);
  ASSERT_GT(robot.chunk_count, 0);
  ASSERT_TRUE(ledger_requests.begin()->second.has_load_report());
  proto::LedgerResponse response;
  response.mutable_load_report_reply()->set_revocation_version(1);
  response.mutable_load_report_reply()->add_revocations()->set_min_key_generation(1);
  core->handle_ledger_response(now, ledger_requests.begin()->first, response);
  run_for(20ms);
  reset_counts();
  run_for(1s);
  EXPECT_TRUE(robot.replies.empty());
}

}  // namespace
}  // namespace fleetbrain
