#include "robot/recording/recorder.h"

#include "robot/recording/file_writer.h"
#include "support/common/check.h"
#include "support/common/thread_start.h"

namespace fleetbrain {
namespace {

constexpr Duration kCollectionInterval = 100ms;
constexpr Duration kWriterStopTimeout = 10s;
constexpr Duration kMaxRecordingDuration = 1h;
constexpr std::uint64_t kMinRecordingBufferBytes = 4 << 20;
constexpr std::uint64_t kMinRecordingDirectoryBytes = 1 << 20;

proto::RecordedRobot describe_robot(const RobotOptions& options, SiteId site_id, RobotId robot_id) {
  proto::RecordedRobot robot;
  robot.set_site_id(site_id.value);
  robot.set_robot_id(robot_id.value);
  robot.set_tick_period_ns(options.tick_period.count());
  robot.set_horizon_ns(options.horizon.count());
  for (const JointSpecification& joint : options.joints) {
    proto::RecordedRobot::Joint& message = *robot.add_joints();
    message.set_name(joint.name);
    message.set_type(static_cast<std::uint32_t>(joint.type));
    message.set_min_position(joint.min_position);
    message.set_max_position(joint.max_position);
    message.set_max_velocity(joint.max_velocity);
    message.set_max_acceleration(joint.max_acceleration);
  }
  return robot;
}

// A thread inherits the real-time priority of the thread that has started the runtime.
void configure_background_thread(const char* name) {
  pthread_setname_np(pthread_self(), name);
  const sched_param parameters{};
  pthread_setschedparam(pthread_self(), SCHED_OTHER, &parameters);
}

}  // namespace

Result<> prepare_recording_options(RecordingOptions& options) {
  if (options.directory.empty()) {
    return options.records_picks ? Error{"recording.records_picks needs recording.directory"}
                                 : Result<>();
  }
  if (options.duration <= 0ns || options.duration > kMaxRecordingDuration) {
    return Error{"recording.duration=" + std::to_string(to_seconds(options.duration)) +
                 " s, expected more than 0 and at most one hour"};
  }
  if (options.max_buffer_bytes < kMinRecordingBufferBytes) {
    return Error{"recording.max_buffer_bytes=" + std::to_string(options.max_buffer_bytes) +
                 ", expected at least " + std::to_string(kMinRecordingBufferBytes)};
  }
  if (options.max_directory_bytes < kMinRecordingDirectoryBytes) {
    return Error{"recording.max_directory_bytes=" + std::to_string(options.max_directory_bytes) +
                 ", expected at least " + std::to_string(kMinRecordingDirectoryBytes)};
  }
  std::error_code error;
  options.directory = std::filesystem::absolute(options.directory, error);
  return error ? Error{"recording.directory: " + error.message()} : Result<>();
}

Recorder::Recorder(const RecordingOptions& options, const RobotOptions& robot_options,
                   SiteId site_id, RobotId robot_id)
    : options_(options),
      robot_(describe_robot(robot_options, site_id, robot_id)),
      buffer_(robot_options, options.max_buffer_bytes / 2),
      selector_(options, robot_options.horizon),
      queue_(std::make_shared<SegmentQueue>(options.max_buffer_bytes)) {}

Result<> Recorder::start_threads() {
  Result<std::thread> thread = create_thread([queue = queue_, options = options_, robot = robot_] {
    configure_background_thread("fleetbrain-mcap");
    FileWriter writer(options, robot);
    queue->write_segments(writer);
  });
  RETURN_IF_ERROR(thread);
  writer_thread_ = *std::move(thread);
  thread = create_thread([this, stop_event = stop_signal_.get_future()] {
    configure_background_thread("fleetbrain-rec");
    while (stop_event.wait_for(kCollectionInterval) == std::future_status::timeout) {
      collect_messages(/*is_last_call=*/false);
    }
    collect_messages(/*is_last_call=*/true);
  });
  RETURN_IF_ERROR(thread);
  collector_thread_ = *std::move(thread);
  return {};
}

Recorder::~Recorder() {
  if (collector_thread_.joinable()) {
    buffer_.add_shutdown();
    stop_signal_.set_value();
    collector_thread_.join();
  }
  if (!writer_thread_.joinable()) {
    return;
  }
  if (queue_->close_queue(kWriterStopTimeout)) {
    writer_thread_.join();
  } else {
    writer_thread_.detach();
  }
}

void Recorder::collect_messages(bool is_last_call) {
  // Both are read first, so that every earlier message is in the buffer.
  const bool is_requested = is_recording_requested_.exchange(false);
  const RobotTime now = read_robot_clock();
  for (const SharedMessage& message : buffer_.take_messages()) {
    selector_.add_message(message);
  }
  if (is_requested) {
    selector_.start_incident(now, Trigger::kCall);
  }
  for (RecordingSegment& segment : selector_.take_segments(is_last_call ? RobotTime::max() : now)) {
    queue_->push_segment(std::move(segment));
  }
}

RecordingStatus Recorder::get_status() const {
  RecordingStatus status = queue_->get_status();
  status.dropped_message_count = buffer_.get_dropped_count();
  return status;
}

}  // namespace fleetbrain
