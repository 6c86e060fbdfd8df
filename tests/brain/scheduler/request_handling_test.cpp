#include <gtest/gtest.h>

#include <functional>

#include "brain/brain_harness.h"
#include "protocol/sync_delays.h"

namespace fleetbrain {
namespace {

using proto::GoLocal;

class RequestHandlingTest : public testing::Test, public BrainHarness {
 protected:
  // Its chunk must start within kDelay.
  proto::UplinkMessage make_urgent_request() {
    proto::UplinkMessage message = make_request(robot);
    message.mutable_chunk_request()->set_max_delay_ns(kDelay.count());
    return message;
  }

  Robot& robot = add_robot();
};

TEST_F(RequestHandlingTest, RefusesAnSdkBeforeRelease030AndSaysWhy) {
  proto::UplinkMessage request = make_request(robot);
  request.mutable_chunk_request()->clear_max_delay_ns();
  send_message(robot, request);
  run_for(1s);
  ASSERT_EQ(robot.replies.size(), 1);
  EXPECT_EQ(robot.replies[0].go_local().reason(), GoLocal::REASON_INVALID_REQUEST);
  EXPECT_EQ(robot.replies[0].go_local().detail(),
            "the robot has an SDK before release 0.3.0; upgrade it");
}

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

TEST_F(RequestHandlingTest, ReassemblyTimeExcludesTimeInSocketBuffer) {
  proto::UplinkMessage message = make_request(robot);
  proto::Tensor& tensor = *message.mutable_chunk_request()->add_tensors();
  tensor.set_name("camera");
  tensor.set_element_type(static_cast<std::uint32_t>(ElementType::kUint8));
  tensor.add_shape(2400);
  tensor.set_data(std::string(2400, 'x'));
  const std::vector<std::string> packets = seal_fragments(robot, message);
  deliver_packet(packets[0], 1ms);
  now += 20ms;
  for (std::size_t index = 1; index < packets.size(); ++index) {
    deliver_packet(packets[index], 18ms);
  }
  run_for(11ms);
  ASSERT_EQ(robot.chunk_count, 1);
  EXPECT_EQ(robot.replies[0].chunk().schedule().reassembly_time_us(), 3000);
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
      {[](Request& request) { request.mutable_committed_motion()->Clear(); },
       GoLocal::REASON_INVALID_REQUEST},
      {[](Request& request) { request.mutable_committed_motion()->add_times_us(0); },
       GoLocal::REASON_INVALID_REQUEST},
      {[](Request& request) {
         request.mutable_committed_motion()->add_times_us(1);
         request.mutable_committed_motion()->add_times_us(0);
       },
       GoLocal::REASON_INVALID_REQUEST},
      // A complete request can succeed at once.
      {[](Request& request) { request.clear_committed_motion(); }, GoLocal::REASON_DEADLINE},
      {[](Request& request) { request.set_omits_observation(true); }, GoLocal::REASON_DEADLINE},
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
  const std::string packet = seal_message(robot, make_urgent_request());
  run_for(kDelay - 5ms);
  deliver_packet(packet);
  run_for(1ms);
  EXPECT_EQ(robot.replies.back().go_local().reason(), GoLocal::REASON_DEADLINE);
  EXPECT_EQ(batch_sizes.size(), 1);
}

TEST_F(RequestHandlingTest, WithholdsResultThatHasBecomeLate) {
  batch_base = kDelay;
  send_message(robot, make_urgent_request());
  run_for(200ms);
  EXPECT_EQ(robot.chunk_count, 0);
  EXPECT_EQ(robot.go_local_count, 1);
  EXPECT_EQ(core->get_status(now).counters.late_result_count, 1);
}

TEST_F(RequestHandlingTest, NewerRequestReplacesTheWaitingOneAtItsQueuePosition) {
  update_config({}, /*max_batch=*/1);
  Robot& running_robot = add_robot();
  Robot& later_robot = add_robot();
  proto::UplinkMessage message;
  for (Robot* sender : {&running_robot, &robot, &later_robot, &robot}) {
    message = make_request(*sender);
    send_message(*sender, message);
    run_for(1ms);
  }
  run_for(100ms);
  EXPECT_EQ(computed_robot_ids, (std::vector<std::uint32_t>{1, 0, 2}));
  ASSERT_EQ(robot.replies.size(), 1);
  EXPECT_EQ(robot.accepted_sequence, message.chunk_request().sequence());
}

TEST_F(RequestHandlingTest, AddsOnlyChunkInFlightToCommittedMotion) {
  const struct {
    const char* name;
    Duration request_gap;
    std::uint64_t chunk_gap;
    std::uint64_t scene_version;
    bool has_dropped_chunk;
    float expected_position;
  } cases[] = {{"in flight", 50ms, 2, 0, false, kPlannedPosition},
               {"received", 50ms, 1, 0, false, 0},
               {"lost", kDelay, 2, 0, false, 0},
               {"dropped", 50ms, 2, 0, true, 0},
               {"planned for another scene", 50ms, 2, 1, false, 0}};
  for (const auto& test_case : cases) {
    proto::UplinkMessage message = make_request(robot);
    message.mutable_chunk_request()->set_delay_ns(kDelay.count());
    message.mutable_chunk_request()->set_chunk_gap(1);
    send_message(robot, message);
    run_for(test_case.request_gap);
    message = make_request(robot);
    proto::ChunkRequest& request = *message.mutable_chunk_request();
    request.set_delay_ns(kDelay.count());
    request.set_chunk_gap(test_case.chunk_gap);
    request.set_scene_version(test_case.scene_version);
    request.set_has_dropped_chunk(test_case.has_dropped_chunk);
    send_message(robot, message);
    run_for(200ms);
    // The previous chunk starts between the last two waypoints.
    EXPECT_EQ(newest_input.committed_motion.positions,
              (std::vector<float>{0, 0, test_case.expected_position}))
        << test_case.name;
  }
}

TEST_F(RequestHandlingTest, ReportsHungWorkerAndRecovers) {
  start_robots(3);
  run_for(1s);
  batch_base = 2s;
  run_for(150ms);
  EXPECT_TRUE(send_probe(robot).can_serve());
  EXPECT_FALSE(send_probe(robot).is_stalled());
  run_for(250ms);
  EXPECT_TRUE(send_probe(robot).is_stalled());
  EXPECT_TRUE(send_probe(robot).can_serve());
  run_for(600ms);
  EXPECT_FALSE(send_probe(robot).can_serve());
  EXPECT_EQ(robots[1].replies.back().go_local().schedule().handover(),
            proto::RequestSchedule::HANDOVER_REQUIRED);
  batch_base = 8ms;
  run_for(2s);
  EXPECT_TRUE(send_probe(robot).can_serve());
  EXPECT_FALSE(send_probe(robot).is_stalled());
}

// A sanitizer build also detects any overflow.
TEST_F(RequestHandlingTest, ExtremeTimesCostOtherRobotsNoChunk) {
  using Request = proto::ChunkRequest;
  constexpr std::int64_t kLargeTime = Duration{std::chrono::years{70}}.count();
  start_robots(1);
  run_for(1s);
  reset_counts();
  for (const auto set_field :
       {&Request::set_observation_time_ns, &Request::set_delay_ns, &Request::set_max_delay_ns,
        &Request::set_horizon_ns, &Request::set_coverage_ns, &Request::set_round_trip_ns,
        &Request::set_min_period_ns, &Request::set_reassembly_time_ns}) {
    for (const std::int64_t value :
         {INT64_MAX, kLargeTime, INT64_C(1), INT64_C(0), -kLargeTime, -kLargeTime, INT64_MIN}) {
      proto::UplinkMessage message = make_request(robot);
      (message.mutable_chunk_request()->*set_field)(value);
      message.mutable_chunk_request()->set_extra_margin_us(UINT32_MAX);
      send_message(robot, message);
      run_for(1ms);
    }
    run_for(9s);
  }
  EXPECT_EQ(robots[1].uncovered_time, 0s);
  EXPECT_NEAR(robots[1].chunk_count, 720, 1);
}

TEST_F(RequestHandlingTest, DoesNotMistakeOwnPauseForHungWorker) {
  send_message(robot, make_request(robot));
  run_for(1ms);
  now += 2s;
  EXPECT_TRUE(send_probe(robot).can_serve());
}

TEST_F(RequestHandlingTest, RejectsARobotWhoseSiteIsNotConfigured) {
  Robot& other = add_robot(SiteId{7});
  send_message(other, make_request(other));
  run_for(100ms);
  EXPECT_TRUE(other.replies.empty());
  EXPECT_EQ(core->get_status(now).robot_count, 0);
  EXPECT_EQ(core->get_status(now).counters.rejected_packet_count, 1);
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

TEST_F(RequestHandlingTest, RepliesFollowANewAddressButNoReplay) {
  const auto send_from_port = [&](std::uint16_t port, const std::string& packet) {
    source.port = port;
    deliver_packet(packet);
  };
  const auto seal_sync = [&](std::uint64_t sync_id) {
    proto::UplinkMessage message;
    message.mutable_sync_request()->set_sync_id(sync_id);
    return seal_message(robot, message);
  };
  const std::string request = seal_message(robot, make_request(robot));
  const std::string sync = seal_sync(10);
  send_from_port(1, seal_sync(9));
  for (std::uint16_t port = 2; port <= 3; ++port) {
    send_from_port(port, request);
    send_from_port(port, sync);
  }
  run_for(50ms);
  ASSERT_EQ(robot.chunk_count, 1);
  EXPECT_EQ(newest_destination.port, 2);

  proto::LedgerResponse response;
  response.mutable_robot_prompt()->set_robot_id(robot.identity.robot_id.value);
  response.mutable_robot_prompt()->mutable_prompt()->set_sync_id(10);
  core->handle_ledger_response(now, 0, response);
  ASSERT_TRUE(robot.replies.back().has_sync_prompt());
  EXPECT_EQ(newest_destination.port, 2);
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

TEST_F(RequestHandlingTest, LeadersEvacuationRequestReachesTheRobotWithItsChunks) {
  const auto get_handover = [&] { return robot.replies.back().chunk().schedule().handover(); };
  robot.is_running = true;
  proto::UplinkMessage message;
  message.mutable_sync_request();
  send_message(robot, message);
  run_for(500ms);
  EXPECT_EQ(get_handover(), proto::RequestSchedule::HANDOVER_NONE);
  proto::LedgerResponse response;
  response.mutable_load_report_reply()->set_requests_evacuation(true);
  for (const auto& [request_id, request] : std::exchange(ledger_requests, {})) {
    if (request.has_load_report()) {
      core->handle_ledger_response(now, request_id, response);
    }
  }
  run_for(200ms);
  EXPECT_EQ(get_handover(), proto::RequestSchedule::HANDOVER_IF_CAPACITY);
  run_for(2s);
  EXPECT_EQ(get_handover(), proto::RequestSchedule::HANDOVER_NONE);
}

TEST_F(RequestHandlingTest, HighestRestoredRevocationAppliesWithoutALeader) {
  core->restore_revocation(SiteId{}, RobotId{}, 1);
  core->restore_revocation(SiteId{}, RobotId{}, 0);
  reset_counts();
  robot.is_running = true;
  run_for(1s);
  EXPECT_TRUE(robot.replies.empty());
}

TEST_F(RequestHandlingTest, RefusalsOnArrivalDoNotRaiseTheRequestRate) {
  send_message(robot, make_request(robot));
  run_for(100ms);
  core->handle_worker_failure(now, 0);
  for (int count = 0; count < 5; ++count) {
    send_message(robot, make_request(robot));
    const GoLocal& refusal = robot.replies.back().go_local();
    EXPECT_EQ(refusal.reason(), GoLocal::REASON_POLICY_FAILURE);
    EXPECT_EQ(Duration{refusal.schedule().period_ns()}, 100ms);
    EXPECT_FALSE(refusal.schedule().has_next_request_ns());
    run_for(100ms);
  }
}

}  // namespace
}  // namespace fleetbrain
