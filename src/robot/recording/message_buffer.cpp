#include "robot/recording/message_buffer.h"

#include <algorithm>
#include <utility>

#include "motion/tick_code.h"
#include "protocol/conversion.h"

namespace fleetbrain {
namespace {

using RecordedPick = proto::RecordedPick;
using RecordedTick = proto::RecordedTick;

// The tick queue covers a pause of its consumer for this long, within kMaxTickSlotCount.
constexpr Duration kMaxConsumerPause = 5s;
constexpr std::int64_t kMaxTickSlotCount = 16384;
constexpr std::size_t kPickSlotCount = 64;
constexpr std::size_t kSessionSlotCount = 2048;
// The video at the start of a file cannot be decoded for up to this long. A shorter interval keeps
// more pictures in the history.
constexpr Duration kVideoCheckpointInterval = 500ms;

static_assert(RecordedTick::SOURCE_FALLBACK == static_cast<int>(CommandSource::kFallback));
static_assert(RecordedTick::PICK_STATE_INTERRUPTED == static_cast<int>(PickState::kInterrupted));
static_assert(RecordedTick::STOP_CAUSE_LOOP_STALL == static_cast<int>(StopCause::kLoopStall));

}  // namespace

MessageBuffer::MessageBuffer(const RobotOptions& options, std::size_t max_session_bytes)
    : ticks_(std::min(kMaxConsumerPause / options.tick_period + 1, kMaxTickSlotCount),
             {.values = std::vector<double>(kBlockCount * options.joints.size())}),
      picks_(kPickSlotCount, pick_),
      session_messages_(kSessionSlotCount),
      max_session_bytes_(max_session_bytes) {}

TICK_CODE void MessageBuffer::add_tick(RobotTime now, const JointState& measured_state,
                                       const TickOutput& output) noexcept {
  pick_.time = now;
  const RobotTask* task = output.task;
  if (!is_outcome_pending_ && pick_state_ != PickState::kIdle &&
      (task == nullptr || task->attempt != pick_.attempt ||
       task->id.compare(0, kMaxRecordedTaskIdBytes, pick_.task_id) != 0)) {
    add_pick_event(RecordedPick::EVENT_WITHDRAWN);
  }
  if (!is_outcome_pending_ && pick_state_ == PickState::kIdle && task != nullptr) {
    pick_.attempt = task->attempt;
    pick_.task_id.assign(task->id, 0, kMaxRecordedTaskIdBytes);
    add_pick_event(RecordedPick::EVENT_ASSIGNED);
  }
  pick_state_ = task != nullptr ? output.pick_state : PickState::kIdle;

  const bool is_added = ticks_.push_slot([&](TickSlot& slot) {
    slot.time = now;
    slot.output = output;
    const std::array<std::span<const double>, kBlockCount> blocks{
        measured_state.positions, measured_state.velocities, output.command.positions,
        output.command.velocities, output.planned_positions};
    auto position = slot.values.begin();
    for (std::size_t index = 0; index < kBlockCount; ++index) {
      slot.block_sizes[index] = blocks[index].size();
      position = std::ranges::copy(blocks[index], position).out;
    }
    for (std::size_t index = 0; index < output.outputs.size(); ++index) {
      OutputSlot& copy = slot.outputs[index];
      copy.value = output.outputs[index].value;
      copy.name_size = output.outputs[index].name.copy(copy.name.data(), copy.name.size());
    }
  });
  if (!is_added) {
    ++dropped_count_;
  }
}

void MessageBuffer::add_report(std::string_view reason) noexcept {
  is_outcome_pending_ = true;
  pick_.reason = reason.substr(0, kMaxOutcomeReasonBytes);
}

void MessageBuffer::add_outcome(PickOutcome outcome) noexcept {
  constexpr std::array kEvents{RecordedPick::EVENT_PICKED, RecordedPick::EVENT_FAILED,
                               RecordedPick::EVENT_UNKNOWN};
  add_pick_event(kEvents[static_cast<std::size_t>(outcome)]);
}

void MessageBuffer::add_shutdown() noexcept {
  if (is_outcome_pending_) {
    add_pick_event(RecordedPick::EVENT_UNKNOWN);
  } else if (pick_state_ != PickState::kIdle) {
    add_report("shutdown");
    add_pick_event(pick_state_ >= PickState::kGrasping ? RecordedPick::EVENT_UNKNOWN
                                                       : RecordedPick::EVENT_WITHDRAWN);
  }
}

void MessageBuffer::add_pick_event(RecordedPick::Event event) noexcept {
  pick_state_ = PickState::kIdle;
  pick_.event = event;
  if (!std::exchange(is_outcome_pending_, false)) {
    pick_.reason.clear();
  }
  if (!picks_.push_slot([&](PickSlot& slot) { slot = pick_; })) {
    ++dropped_count_;
  }
}

void MessageBuffer::add_uplink(RobotTime now, const proto::UplinkMessage& message,
                               const RequestVideo& video) {
  if (message.has_chunk_request()) {
    proto::ChunkRequest request = message.chunk_request();
    request.mutable_grant()->clear_mac();
    if (request.has_frame()) {
      add_video(now, request, video);
    }
    add_session_message(Topic::kRequests, now, request);
  }
}

void MessageBuffer::add_video(RobotTime now, const proto::ChunkRequest& request,
                              const RequestVideo& video) {
  if (now >= next_checkpoint_time_) {
    checkpoint_sequence_ = request.sequence();
    next_checkpoint_time_ = now + kVideoCheckpointInterval;
  }
  proto::RecordedPicture picture;
  picture.set_sequence(request.sequence() - request.frame().reference_gap());
  if (video.reference != nullptr && picture.sequence() < checkpoint_sequence_) {
    add_session_message(Topic::kPictures, now, picture, video.reference);
  }
  proto::ChunkRequest previews;
  for (const Tensor& preview : video.previews) {
    encode_tensor(preview, *previews.add_tensors());
  }
  add_session_message(Topic::kPreviews, now, previews);
}

void MessageBuffer::add_downlink(RobotTime now, const proto::DownlinkMessage& message) {
  if (message.has_chunk()) {
    add_session_message(Topic::kChunks, now, message.chunk());
  } else if (message.has_go_local()) {
    add_session_message(Topic::kRefusals, now, message.go_local());
  }
}

void MessageBuffer::add_session_message(Topic topic, RobotTime now,
                                        const google::protobuf::MessageLite& body,
                                        SharedPicture picture) {
  RecordedMessage message{topic, now, body.SerializeAsString(), std::nullopt, std::move(picture)};
  const auto fill_slot = [&](RecordedMessage& slot) {
    session_bytes_ += message.count_bytes();
    slot = std::move(message);
  };
  if (session_bytes_ + message.count_bytes() > max_session_bytes_ ||
      !session_messages_.push_slot(fill_slot)) {
    ++dropped_count_;
  }
}

RecordedMessage MessageBuffer::encode_tick(const TickSlot& slot) {
  const TickOutput& output = slot.output;
  RecordedTick tick;
  tick.set_time_ns(to_nanoseconds(slot.time));
  const std::array fields{tick.mutable_measured_positions(), tick.mutable_measured_velocities(),
                          tick.mutable_command_positions(), tick.mutable_command_velocities(),
                          tick.mutable_planned_positions()};
  const double* position = slot.values.data();
  for (std::size_t index = 0; index < kBlockCount; ++index) {
    fields[index]->Add(position, position + slot.block_sizes[index]);
    position += slot.block_sizes[index];
  }
  tick.set_source(static_cast<RecordedTick::Source>(output.source));
  tick.set_is_taken_over(output.is_taken_over);
  tick.set_epoch(output.epoch.value);
  tick.set_sequence(output.sequence.value);
  tick.set_brain_id(output.brain_id.value);
  tick.set_pick_state(static_cast<RecordedTick::PickState>(output.pick_state));
  tick.set_stop_cause(static_cast<RecordedTick::StopCause>(output.stop_cause));
  for (const OutputSlot& copy : std::span(slot.outputs).first(output.outputs.size())) {
    RecordedTick::Output& entry = *tick.add_outputs();
    entry.set_name(copy.name.data(), copy.name_size);
    entry.set_value(copy.value);
  }
  RecordedMessage message{Topic::kTicks, slot.time, tick.SerializeAsString()};
  if (std::exchange(encoded_stop_cause_, output.stop_cause) != output.stop_cause &&
      output.stop_cause == StopCause::kFollowingError) {
    message.trigger = Trigger::kFollowingError;
  }
  return message;
}

RecordedMessage MessageBuffer::encode_pick(const PickSlot& slot) {
  RecordedPick pick;
  pick.set_time_ns(to_nanoseconds(slot.time));
  pick.set_event(slot.event);
  pick.set_task_id(slot.task_id);
  pick.set_attempt(slot.attempt);
  pick.set_reason(slot.reason);
  RecordedMessage message{Topic::kPicks, slot.time, pick.SerializeAsString()};
  if (slot.event == RecordedPick::EVENT_FAILED) {
    message.trigger = Trigger::kFailedPick;
  } else if (slot.event == RecordedPick::EVENT_UNKNOWN) {
    message.trigger = Trigger::kDoubtfulPick;
  }
  return message;
}

std::vector<SharedMessage> MessageBuffer::take_messages() {
  std::vector<SharedMessage> messages;
  const auto add_message = [&](RecordedMessage message) {
    messages.push_back(std::make_shared<const RecordedMessage>(std::move(message)));
  };
  // Pick events are first, so that every tick before an event is in this result or an earlier one.
  picks_.pop_slots([&](const PickSlot& slot) { add_message(encode_pick(slot)); });
  ticks_.pop_slots([&](const TickSlot& slot) { add_message(encode_tick(slot)); });
  session_messages_.pop_slots([&](RecordedMessage& slot) {
    session_bytes_ -= slot.count_bytes();
    add_message(std::move(slot));
  });
  std::ranges::stable_sort(messages, {}, [](const SharedMessage& message) {
    return std::pair(message->time, message->topic);
  });
  return messages;
}

}  // namespace fleetbrain
