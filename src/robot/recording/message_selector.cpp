#include "robot/recording/message_selector.h"

#include <algorithm>
#include <utility>

#include "proto/robot_recording.pb.h"
#include "support/common/check.h"

namespace fleetbrain {

// The history takes half of the buffer, so that an incident's file fits the disk's queue even
// while a pick is being written.
MessageSelector::MessageSelector(const RecordingOptions& options, Duration horizon)
    : duration_(options.duration),
      horizon_(horizon),
      records_picks_(options.records_picks),
      max_file_bytes_(options.max_directory_bytes / 4),
      max_history_bytes_(std::min(options.max_buffer_bytes, max_file_bytes_) / 2) {}

void MessageSelector::add_message(const SharedMessage& message) {
  for (std::optional<OpenFile>* file : {&incident_, &pick_}) {
    if (*file && message->time > (*file)->end_time) {
      finish_file(*file);
    } else if (*file && (*file)->byte_count + message->count_bytes() > max_file_bytes_) {
      (*file)->metadata["is_truncated"] = "true";
      finish_file(*file);
    } else if (*file) {
      append_message(**file, message);
    }
  }
  history_.push_back(message);
  history_bytes_ += message->count_bytes();
  while (!history_.empty() &&
         (history_bytes_ > max_history_bytes_ ||
          history_.front()->time < message->time - std::max(duration_, horizon_))) {
    history_bytes_ -= history_.front()->count_bytes();
    history_.pop_front();
  }
  if (message->trigger) {
    start_incident(message->time, *message->trigger);
  }
  if (message->topic == Topic::kPicks) {
    handle_pick_event(*message);
  }
}

void MessageSelector::handle_pick_event(const RecordedMessage& message) {
  constexpr std::array kOutcomeNames = {"", "picked", "failed", "unknown", "withdrawn"};
  proto::RecordedPick event;
  CHECK(event.ParseFromString(message.data));
  if (event.event() == proto::RecordedPick::EVENT_ASSIGNED) {
    attempt_metadata_ = {{"task_id", event.task_id()},
                         {"attempt", std::to_string(event.attempt())}};
    if (records_picks_) {
      // The request of the running chunk is at most one horizon old.
      pick_ = start_file(message.time, Trigger::kPick, message.time - horizon_);
    }
    return;
  }
  for (std::optional<OpenFile>* file : {&incident_, &pick_}) {
    if (*file && !attempt_metadata_.empty() && (*file)->metadata == attempt_metadata_) {
      (*file)->metadata["outcome"] = kOutcomeNames.at(event.event());
    }
  }
  finish_file(pick_);
  attempt_metadata_.clear();
}

std::string MessageSelector::get_task_id() const {
  return attempt_metadata_.empty() ? "" : attempt_metadata_.at("task_id");
}

void MessageSelector::start_incident(RobotTime time, Trigger trigger) {
  if (incident_ && (time > incident_->end_time ||
                    (!attempt_metadata_.empty() && get_task_id() != incident_->segment.task_id))) {
    finish_file(incident_);
  }
  if (!incident_) {
    incident_ = start_file(time, trigger, time - duration_);
  }
  const RobotTime first_time = incident_->segment.trigger_time;
  incident_->end_time = std::clamp(time, first_time, first_time + duration_) + kPostTriggerTime;
}

MessageSelector::OpenFile MessageSelector::start_file(RobotTime time, Trigger trigger,
                                                      RobotTime first_message_time) {
  OpenFile file{.segment = {++file_count_, trigger, time, get_task_id()},
                .metadata = attempt_metadata_};
  for (const SharedMessage& message : history_) {
    if (message->time >= first_message_time) {
      append_message(file, message);
    }
  }
  return file;
}

void MessageSelector::append_message(OpenFile& file, const SharedMessage& message) {
  file.segment.messages.push_back(message);
  file.segment.byte_count += message->count_bytes();
  file.byte_count += message->count_bytes();
}

void MessageSelector::finish_file(std::optional<OpenFile>& file) {
  if (file) {
    segments_.emplace_back(std::move(file->segment)).metadata = std::move(file->metadata);
    file.reset();
  }
}

std::vector<RecordingSegment> MessageSelector::take_segments(RobotTime now) {
  for (std::optional<OpenFile>* file : {&incident_, &pick_}) {
    if (*file && now >= (*file)->end_time) {
      finish_file(*file);
    } else if (*file && !(*file)->segment.messages.empty()) {
      RecordingSegment& segment = (*file)->segment;
      segments_.push_back(std::exchange(
          segment, {segment.file_id, segment.trigger, segment.trigger_time, segment.task_id}));
    }
  }
  return std::exchange(segments_, {});
}

}  // namespace fleetbrain
