#pragma once

#include <algorithm>
#include <cmath>
#include <deque>
#include <optional>
#include <ostream>

#include "robot/scripted_cluster.h"

namespace fleetbrain {

// Names a test's parameter.
inline std::ostream& operator<<(std::ostream& stream, const GripSensor& sensor) {
  return stream << "type_" << static_cast<int>(sensor.type);
}

inline RobotOptions make_gripper_options(const GripSensor& sensor) {
  RobotOptions options = make_test_options();
  options.joints[kGripperJoint].grip_sensor = sensor;
  return options;
}

inline std::uint64_t get_last_permit_seed() {
  const char* text = secure_getenv("PERMIT_LAST_SEED");
  return text != nullptr ? std::stoull(text) : 100;
}

// Fingers, an item and a driver. Widths are in metres, and each gain applies once per tick.
struct GripperModel {
  enum class Feedback : std::uint8_t { kFingers, kEcho, kConstant };

  struct Item {
    double width = 0;
    double compliance = 0;  // The fraction of the commanded compression by which it yields.
    double creep_gain = 1;
    double compression = 0;
  };

  struct Sample {
    double width = kOpenWidth;
    bool is_holding = false;
  };

  void advance_tick(double command) {
    width += servo_gain * (command - width);
    bool is_holding = false;
    if (item) {
      const double steady_compression = item->compliance * std::max(item->width - command, 0.0);
      item->compression += item->creep_gain * (steady_compression - item->compression);
      const double item_width = item->width - item->compression;
      is_holding =
          command < item_width - min_holding_error && width < item_width + kContactTolerance;
      width = std::max(width, item_width);
    }
    delayed_samples.push_back({feedback == Feedback::kEcho ? command : width, is_holding});
    if (delayed_samples.size() > delay_tick_count + 1) {
      delayed_samples.pop_front();
    }
    if (++tick_count % poll_tick_count == 0 && feedback != Feedback::kConstant) {
      sample = delayed_samples.front();
      sample.width += offset;
      sample.width = step > 0 ? std::round(sample.width / step) * step : sample.width;
    }
  }

  // Replaces the gripper's command in `state` by its measurement.
  void measure_joints(const JointTarget& state, RobotCore& core) {
    advance_tick(state.positions[kGripperJoint]);
    state.positions[kGripperJoint] = sample.width;
    state.velocities[kGripperJoint] = 0;
    core.set_holding_signal(kGripperJoint, sample.is_holding);
  }

  static constexpr double kContactTolerance = 3e-4;

  Feedback feedback = Feedback::kFingers;
  double servo_gain = 0.2;
  double offset = 0;
  double step = 0;
  double min_holding_error = 0;  // Of the command below the item's width, for the holding signal.
  std::size_t delay_tick_count = 0;
  std::size_t poll_tick_count = 1;

  std::optional<Item> item;
  double width = kOpenWidth;
  Sample sample;
  std::deque<Sample> delayed_samples;
  std::size_t tick_count = 0;
};

}  // namespace fleetbrain
