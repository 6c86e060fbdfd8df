#include "robot/picks/grip_recorder.h"

#include <algorithm>

namespace fleetbrain {
namespace {

GripSnapshot::Gripper decode_gripper(const proto::GripRecord::Gripper& entry) {
  GripSnapshot::Gripper gripper;
  gripper.open_width = entry.open_width();
  gripper.has_placeholder = entry.has_placeholder();
  if (entry.has_last_command()) {
    gripper.command = entry.last_command();
    if (entry.has_item_width()) {
      gripper.grip = Grip{entry.commanded_width(), entry.start_width(), entry.closed_width(),
                          entry.item_width(), entry.is_contact_permitted()};
    }
  } else if (entry.has_item_width()) {  // Of a release before 0.4.0.
    gripper.command = entry.commanded_width();
    gripper.grip = Grip{entry.commanded_width(), entry.open_width(), entry.item_width(),
                        entry.item_width(), /*is_contact_permitted=*/true};
  }
  return gripper;
}

}  // namespace

GripRecorder::GripRecorder(std::span<const JointSpecification> joints, SharedState& shared,
                           OutcomeJournal& journal, AttemptTracker& attempts)
    : joints_(joints), shared_(shared), journal_(journal), attempts_(attempts) {
  const proto::GripRecord& record = journal.get_grip_record();
  GripSnapshot& snapshot = shared.restored_grips;
  snapshot.is_stale = record.is_stale();
  if (record.has_attempt()) {
    snapshot.attempt = attempts.restore_attempt(record.attempt(), record.attempt_owner());
    snapshot.uses_tool = record.uses_tool();
  }
  for (const proto::GripRecord::Gripper& entry : record.grippers()) {
    const auto joint = std::ranges::find(joints, entry.joint_name(), &JointSpecification::name);
    if (joint == joints.end()) {
      continue;
    }
    snapshot.grippers[joint - joints.begin()] = decode_gripper(entry);
  }
}

void GripRecorder::record_changes() {
  update_record();
  if (has_recorded_attempt_ && journal_.is_synced()) {
    shared_.journaled_attempt.store(shared_.grips.get_read_buffer().attempt,
                                    std::memory_order_release);
  }
}

void GripRecorder::update_record() {
  const bool has_new_snapshot = shared_.grips.fetch_value();
  if (!has_new_snapshot && !has_recorded_attempt_) {
    return;
  }
  const GripSnapshot& snapshot = shared_.grips.get_read_buffer();
  const RobotTask* task = attempts_.find_open_task(snapshot.attempt);
  if (!has_new_snapshot && task != nullptr) {
    return;
  }
  has_recorded_attempt_ = task != nullptr;
  proto::GripRecord record;
  if (task != nullptr) {
    encode_attempt_key(*task, *record.mutable_attempt()->mutable_key());
    record.mutable_attempt()->set_payload(task->payload);
    *record.mutable_attempt_owner() = attempts_.get_owner();
    record.set_uses_tool(snapshot.uses_tool);
  }
  for (std::size_t joint = 0; joint < joints_.size(); ++joint) {
    const auto& [open_width, grip, command, has_placeholder] = snapshot.grippers[joint];
    if (joints_[joint].type != JointType::kGripper) {
      continue;
    }
    proto::GripRecord::Gripper& entry = *record.add_grippers();
    entry.set_joint_name(joints_[joint].name);
    entry.set_open_width(task != nullptr || grip ? open_width : GripSnapshot::Gripper{}.open_width);
    entry.set_has_placeholder(has_placeholder);
    if (command) {
      entry.set_last_command(*command);
    }
    if (grip) {
      entry.set_item_width(grip->item_width);
      entry.set_commanded_width(grip->min_command);
      entry.set_start_width(grip->start_width);
      entry.set_closed_width(grip->closed_width);
      entry.set_is_contact_permitted(grip->is_contact_permitted);
    }
  }
  journal_.set_grip_record(record);
}

}  // namespace fleetbrain
