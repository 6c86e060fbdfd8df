#include "robot/recording/recorder.h"

#include "protocol/pool_joints.h"
#include "robot/recording/file_writer.h"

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
  encode_joints(options.joints, *robot.mutable_joints());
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
    : buffer_(robot_options, options.max_buffer_bytes / 2),
      selector_(options, robot_options.horizon),
      queue_(std::make_shared<SegmentQueue>(options.max_buffer_bytes)),
      writer_thread_(
          [queue = queue_, options, robot = describe_robot(robot_options, site_id, robot_id)] {
            configure_background_thread("fleetbrain-disk");
            FileWriter writer(options, robot);
            queue->write_segments(writer);
          }),
      collector_thread_([this, stop_event = stop_signal_.get_future()] {
        configure_background_thread("fleetbrain-rec");
        while (stop_event.wait_for(kCollectionInterval) == std::future_status::timeout) {
          collect_messages(/*is_last_call=*/false);
        }
        collect_messages(/*is_last_call=*/true);
      }) {}

Recorder::~Recorder() {
  buffer_.add_shutdown();
  stop_signal_.set_value();
  collector_thread_.join();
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
