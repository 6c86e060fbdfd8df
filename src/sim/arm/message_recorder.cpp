#include "sim/arm/message_recorder.h"

namespace fleetbrain::sim {
namespace {

// `reply` is a BootReply or a SyncReply.
void record_grants(const auto& reply, Duration now, std::uint32_t robot, HistoryWriter& history) {
  for (const proto::Grant* grant : {&reply.active_grant(), &reply.standby_grant()}) {
    if (grant->epoch() != 0) {
      history.record_event(GrantEvent{now, robot, grant->epoch(), grant->brain_id()});
    }
  }
}

void record_pick_steps(const proto::SyncReply& reply, Duration now, const RobotLocation& location,
                       HistoryWriter& history) {
  const auto record_step = [&](const proto::AttemptKey& key, PickStep step) {
    history.record_event(
        PickEvent{now, location.site, location.robot_id, key.task_id(), key.attempt(), step});
  };
  if (reply.permit_duration_ns() > 0) {
    record_step(reply.assignment().key(), PickStep::kPermit);
  }
  for (const proto::AttemptKey& key : reply.saved_outcomes()) {
    record_step(key, PickStep::kSaved);
  }
}

}  // namespace

void record_uplink(const proto::UplinkMessage& message, const RobotClock& clock,
                   std::uint32_t robot, VideoModel& video, HistoryWriter& history) {
  if (const proto::OperatorObservation& observation = message.sync_request().operator_observation();
      observation.has_request()) {
    history.record_event(TakeoverEvent{
        clock.to_run_time(RobotTime{Duration{observation.request().observation_time_ns()}}), robot,
        TakeoverStep::kObservation, observation.epoch(), observation.request().sequence()});
  }
  if (!message.has_chunk_request()) {
    return;
  }
  const proto::ChunkRequest& request = message.chunk_request();
  const RobotTime observation_time{Duration{request.observation_time_ns()}};
  const Duration time = clock.to_run_time(observation_time);
  const Duration start_time = clock.to_run_time(observation_time + Duration{request.delay_ns()});
  std::uint32_t observation_bytes = 0;
  for (const proto::Tensor& tensor : request.tensors()) {
    observation_bytes += static_cast<std::uint32_t>(tensor.data().size());
  }
  if (request.has_frame()) {
    const auto [frame, jpeg_bytes] =
        video.record_request(time, request.sequence(), observation_bytes);
    history.record_event(frame);
    observation_bytes = jpeg_bytes;
  }
  history.record_event(RequestEvent{time, robot, request.sequence(), request.grant().epoch(),
                                    request.grant().brain_id(), start_time - time,
                                    request.scene_version(), observation_bytes});
}

void record_downlink(const proto::DownlinkMessage& message, RobotTime arrival_time,
                     const RobotClock& clock, std::uint32_t robot, const RobotLocation& location,
                     HistoryWriter& history) {
  const Duration now = clock.to_run_time(arrival_time);
  if (message.has_chunk()) {
    const proto::Chunk& chunk = message.chunk();
    ReplyEvent reply{now, robot, chunk.sequence(), chunk.epoch(), chunk.brain_id()};
    if (chunk.has_start_delay_ns()) {
      reply.delay = clock.to_run_time(arrival_time + Duration{chunk.start_delay_ns()}) - now;
    }
    reply.is_hold = chunk.is_hold();
    history.record_event(reply);
  } else if (message.has_go_local()) {
    const proto::GoLocal& refusal = message.go_local();
    history.record_event(ReplyEvent{now, robot, refusal.sequence(), refusal.epoch(),
                                    refusal.brain_id(), /*is_chunk=*/false,
                                    static_cast<std::uint32_t>(refusal.reason())});
  } else if (message.has_boot_reply()) {
    record_grants(message.boot_reply(), now, robot, history);
  } else if (message.has_sync_reply()) {
    record_grants(message.sync_reply(), now, robot, history);
    record_pick_steps(message.sync_reply(), now, location, history);
    if (const proto::OperatorCommand& command = message.sync_reply().operator_command();
        command.epoch() != 0) {
      history.record_event(
          TakeoverEvent{now, robot, TakeoverStep::kCommand, command.epoch(), command.sequence()});
    }
  }
}

}  // namespace fleetbrain::sim
