#include <atomic>
#include <future>
#include <mutex>
#include <thread>
#include <tuple>

#include "fleetbrain/robot.h"
#include "motion/tick_code.h"
#include "robot/observation/observation_pipeline.h"
#include "robot/picks/journal_file.h"
#include "robot/platform/robot_socket.h"
#include "robot/recording/recorder.h"
#include "robot/robot_core.h"
#include "robot/seed_refresher.h"
#include "support/common/check.h"
#include "support/common/thread_start.h"
#include "support/common/worker_thread.h"

namespace fleetbrain {
namespace {

// compute_command makes no system call, so it cannot wake the session thread. Its events (an
// adoption, an expired permit, a replan after a stop) are not urgent, and wait at most this long.
constexpr Duration kMaxWaitTime = 100ms;
// A grasp is urgent, because a restart keeps only a grip that the journal has.
constexpr Duration kMaxWaitTimeWithPermit = 10ms;
// Bounds the time for which a flood of packets delays the status and the journal.
constexpr int kMaxReceiveBatchSize = 64;
constexpr std::size_t kMaxCredentialsBytes = 1 << 20;

Result<RobotCredentials> read_credentials(const std::filesystem::path& path) {
  const Result<std::string> text = read_file(path, kMaxCredentialsBytes);
  if (!text) {
    return Error{"credentials_path: " + text.error().message};
  }
  Result<RobotCredentials> credentials = parse_robot_credentials(*text);
  if (!credentials) {
    return Error{path.string() + ": " + credentials.error().message};
  }
  return credentials;
}

bool is_unanswered(SessionState state) {
  return state == SessionState::kBooting || state == SessionState::kStarting ||
         state == SessionState::kNoReply;
}

// Empty if no interface has a fault that the robot itself can see.
std::string describe_interface_faults(const std::vector<InterfaceStatus>& interfaces) {
  std::string text;
  for (const InterfaceStatus& interface : interfaces) {
    if (!interface.error.empty() || interface.state == InterfaceState::kExhausted) {
      text += (text.empty() ? "interfaces: " : "; ") + interface.name + ": " +
              (interface.error.empty() ? "budget_bytes_per_day is spent" : interface.error);
    }
  }
  return text;
}

}  // namespace

class RobotRuntime::Implementation final : private RobotEnvironment {
 public:
  Implementation(RobotOptions robot_options, RuntimeOptions options,
                 const RobotCredentials& credentials, JournalFile journal_file, RobotSocket socket)
      : options_(std::move(options)),
        journal_file_(std::move(journal_file)),
        socket_(std::move(socket)),
        seeds_(credentials),
        recorder_(options_.recording.directory.empty()
                      ? nullptr
                      : std::make_unique<Recorder>(options_.recording, robot_options,
                                                   credentials.identity.site_id,
                                                   credentials.identity.robot_id)),
        robot_options_(std::make_shared<const RobotOptions>(std::move(robot_options))),
        core_(robot_options_, credentials, journal_file_.get_initial_content(), random_, *this,
              options_.fallback),
        status_(core_.get_session_status(read_robot_clock())) {}

  ~Implementation() override { std::ignore = stop_session(); }

  // Starts every thread that the control loop depends on, so that a later limit cannot affect it.
  Result<> start_threads() {
    RETURN_IF_ERROR(journal_thread_.start_thread());
    RETURN_IF_ERROR(observations_.start_threads());
    RETURN_IF_ERROR(recorder_ != nullptr ? recorder_->start_threads() : Result<>());
    Result<std::thread> thread = create_thread([this] { run_session(); });
    RETURN_IF_ERROR(thread);
    session_thread_ = *std::move(thread);
    return {};
  }

  Result<> stop_session() {
    if (session_thread_.joinable()) {
      core_.return_unused_permit();
      is_stopping_ = true;
      socket_.interrupt_wait();
      session_thread_.join();
    }
    if (const std::string task_ids = core_.list_unwritten_task_ids(); !task_ids.empty()) {
      return Error{"the journal lacks the outcomes of the tasks " + task_ids +
                   ", which the ledger has not confirmed: " + journal_error_};
    }
    return {};
  }

  RobotCore& get_core() noexcept { return core_; }
  // Passes `result` through, for the functions of the core that can leave an event.
  bool wake_session(bool result = true) const noexcept {
    if (result) {
      socket_.interrupt_wait();
    }
    return result;
  }

  // nullptr if recording is off.
  TICK_INLINE void record_motion(std::span<const double> velocities) noexcept {
    constexpr double kMinSpeedFraction = 0.01;
    for (std::size_t index = 0; index < velocities.size(); ++index) {
      if (const JointSpecification& joint = robot_options_->joints[index];
          joint.type != JointType::kGripper &&
          std::abs(velocities[index]) > kMinSpeedFraction * joint.max_velocity) {
        return observations_.add_motion(robot_options_->tick_period);
      }
    }
  }

  Recorder* get_recorder() const noexcept { return recorder_.get(); }
  // Passes `is_accepted` through.
  bool handle_report(bool is_accepted, const OutcomeDetails& details) const noexcept {
    if (is_accepted && recorder_ != nullptr) {
      recorder_->get_buffer().add_report(details.reason);
      record_decided_outcome();
    }
    return wake_session(is_accepted);
  }
  // Requires a recorder.
  void record_decided_outcome() const noexcept {
    MessageBuffer& buffer = recorder_->get_buffer();
    if (const std::optional<PickOutcome> outcome =
            buffer.is_outcome_pending() ? core_.get_decided_outcome() : std::nullopt) {
      buffer.add_outcome(*outcome);
    }
  }

  bool is_inherited() const noexcept { return !socket_.is_open(); }

  RobotStatus get_status() const {
    // A thread of the parent can have held the mutex at the fork.
    if (is_inherited()) {
      return {.state = SessionState::kFenced,
              .refusal = "the runtime belongs to the parent process"};
    }
    RecordingStatus recording = recorder_ != nullptr ? recorder_->get_status() : RecordingStatus{};
    const std::lock_guard lock(status_mutex_);
    RobotStatus status = status_;
    status.recording = std::move(recording);
    core_.add_tick_status(status);
    return status;
  }

 private:
  void run_session() {
    pthread_setname_np(pthread_self(), "fleetbrain");
    while (!is_stopping_) {
      receive_datagrams();
      if (is_future_ready(journal_write_)) {
        finish_journal_write();
      }
      core_.handle_timeout(read_robot_clock());
      socket_.flush_packets();
      const RobotTime now = read_robot_clock();
      socket_.refresh_sockets(now);
      publish_status(now);
      refresh_seeds(now);
      const Duration max_wait_time = core_.has_permit() ? kMaxWaitTimeWithPermit : kMaxWaitTime;
      socket_.wait_for_input(std::min({core_.get_next_deadline(), observations_.take_deadline(),
                                       now + max_wait_time}) -
                             now);
    }
    core_.handle_timeout(read_robot_clock());
    socket_.flush_packets();
    drain_journal_writes();
    core_.retry_journal_write(read_robot_clock());
    drain_journal_writes();
    socket_.flush_packets();
  }

  void drain_journal_writes() {
    while (journal_write_.valid()) {
      finish_journal_write();
    }
  }

  void receive_datagrams() {
    for (int count = 0; count < kMaxReceiveBatchSize; ++count) {
      const std::optional<RobotSocket::Datagram> datagram = socket_.receive_datagram();
      if (!datagram) {
        return;
      }
      core_.handle_datagram(read_robot_clock(), datagram->source, datagram->packet,
                            datagram->interface_index);
    }
  }

  void publish_status(RobotTime now) {
    RobotStatus status = core_.get_session_status(now);
    observations_.add_status(status);
    for (std::size_t index = 0; index < status.interfaces.size(); ++index) {
      status.interfaces[index].error = socket_.get_device_error(index);
    }
    if (status.has_journal_failed && status.refusal.empty()) {
      status.refusal =
          "journal_path: " + (journal_error_.empty()
                                  ? "a write to " + options_.journal_path.string() + " is blocked"
                                  : journal_error_);
    }
    if (status.refusal.empty() && is_unanswered(status.state)) {
      status.refusal = describe_interface_faults(status.interfaces);
    }
    const std::lock_guard lock(status_mutex_);
    status_ = std::move(status);
  }

  void refresh_seeds(RobotTime now) {
    // Only this thread writes `status_`.
    if (auto endpoints = seeds_.poll_endpoints(now, is_unanswered(status_.state))) {
      core_.replace_seed_endpoints(*std::move(endpoints), random_.draw_integer());
    }
  }

  // Waits for the write in progress. The core may start the next one.
  void finish_journal_write() {
    const Result<> result = journal_write_.get();
    journal_error_ = result ? "" : result.error().message;
    core_.handle_journal_completion(read_robot_clock(), static_cast<bool>(result));
  }

  void select_interface(std::size_t interface_index) override {
    socket_.select_interface(interface_index);
  }

  void send_datagram(const Endpoint& destination, std::string_view packet) override {
    socket_.send_datagram(destination, packet);
  }

  bool is_blocked() const override { return socket_.is_blocked(); }

  void write_journal(JournalWriteMode mode, std::string_view bytes) override {
    journal_write_ = journal_thread_.post_task(
        [this, mode, content = std::string(bytes)] {
          return journal_file_.write_bytes(mode, content);
        },
        [this] { socket_.interrupt_wait(); });
  }

  bool prepare_observation(RobotTime now, const UpcomingRequest& request) override {
    return observations_.prepare_observation(now, request);
  }

  Result<> check_sensors(std::size_t byte_budget) override {
    return observations_.check_sensors(byte_budget);
  }

  Result<> capture_observation(RobotTime /*now*/, std::size_t byte_budget,
                               google::protobuf::RepeatedPtrField<proto::Tensor>& output) override {
    RETURN_IF_ERROR(observations_.take_observation(byte_budget, output));
    std::size_t observation_bytes = 0;
    for (const proto::Tensor& tensor : output) {
      observation_bytes += tensor.data().size();
    }
    return validate_dscp(options_.dscp, observation_bytes);
  }

  EncodedFrame take_frame() override {
    EncodedFrame frame = observations_.take_frame();
    video_reference_ = frame.encoding.reference;
    return frame;
  }

  bool is_recording() const override { return recorder_ != nullptr; }

  void observe_uplink(RobotTime now, const Endpoint& /*destination*/,
                      const proto::UplinkMessage& message) override {
    if (recorder_ != nullptr) {
      // At any other time the previews can belong to the encoder's thread.
      const bool has_video = message.chunk_request().has_frame();
      recorder_->get_buffer().add_uplink(
          now, message,
          has_video ? RequestVideo{video_reference_, observations_.get_previews()}
                    : RequestVideo{});
    }
  }

  void observe_downlink(RobotTime now, const Endpoint& /*source*/,
                        const proto::DownlinkMessage& message) override {
    if (recorder_ != nullptr) {
      recorder_->get_buffer().add_downlink(now, message);
    }
  }

  SensorFrame get_oldest_frame() const override { return observations_.get_oldest_frame(); }

  CaptureTime get_capture_time(RobotTime observation_time) const override {
    return {observations_.compute_lead_time(observation_time),
            read_robot_clock() - observation_time};
  }

  RuntimeOptions options_;
  JournalFile journal_file_;
  RobotSocket socket_;
  SeedRefresher seeds_;
  SecureRandom random_{generate_secret_key()};
  std::unique_ptr<Recorder> recorder_;
  SharedPicture video_reference_;  // Of the newest request.
  std::shared_ptr<const RobotOptions> robot_options_;
  RobotCore core_;
  ObservationPipeline observations_{options_, [this] { socket_.interrupt_wait(); }};
  std::future<Result<>> journal_write_;
  std::string journal_error_;  // Of the newest completed write.
  WorkerThread journal_thread_{"fleetbrain-disk"};
  mutable std::mutex status_mutex_;
  RobotStatus status_;
  std::atomic<bool> is_stopping_ = false;
  std::thread session_thread_;
};

Result<std::unique_ptr<RobotRuntime>> RobotRuntime::start_runtime(RobotOptions robot_options,
                                                                  RuntimeOptions runtime_options) {
  RETURN_IF_ERROR(validate_robot_options(robot_options));
  RETURN_IF_ERROR(validate_image_options(runtime_options));
  RETURN_IF_ERROR(prepare_recording_options(runtime_options.recording));
  const Result<RobotCredentials> credentials = read_credentials(runtime_options.credentials_path);
  RETURN_IF_ERROR(credentials);
  Result<JournalFile> journal_file = JournalFile::open_journal(runtime_options.journal_path);
  if (!journal_file) {
    return Error{"journal_path: " + journal_file.error().message};
  }
  Result<RobotSocket> socket =
      RobotSocket::open_socket(runtime_options.dscp, robot_options.interfaces);
  RETURN_IF_ERROR(socket);
  RETURN_IF_ERROR(validate_dscp(runtime_options.dscp, robot_options.observation_bytes));
  auto implementation =
      std::make_unique<Implementation>(std::move(robot_options), std::move(runtime_options),
                                       *credentials, *std::move(journal_file), *std::move(socket));
  RETURN_IF_ERROR(implementation->start_threads());
  return std::unique_ptr<RobotRuntime>(new RobotRuntime(std::move(implementation)));
}

Result<> RobotRuntime::stop_runtime(std::unique_ptr<RobotRuntime> runtime) {
  return runtime == nullptr || runtime->is_inherited() ? Result<>()
                                                       : runtime->implementation_->stop_session();
}

RobotRuntime::RobotRuntime(std::unique_ptr<Implementation> implementation)
    : implementation_(std::move(implementation)) {}

RobotRuntime::~RobotRuntime() {
  // The threads that the implementation would wait for do not exist in a forked child.
  if (is_inherited()) {
    std::ignore = implementation_.release();
  }
}

bool RobotRuntime::is_inherited() const noexcept { return implementation_->is_inherited(); }

TICK_CODE TickOutput RobotRuntime::compute_command(RobotTime now,
                                                   const JointState& measured_state) noexcept {
  return compute_command(now, measured_state, now.time_since_epoch());
}

TICK_CODE TickOutput RobotRuntime::compute_command(RobotTime now, const JointState& measured_state,
                                                   Duration tick_time) noexcept {
  RobotCore& core = implementation_->get_core();
  core.prefetch_tick();
  const TickOutput output = core.compute_command(now, measured_state, tick_time);
  implementation_->record_motion(output.command.velocities);
  if (Recorder* recorder = implementation_->get_recorder()) {
    implementation_->record_decided_outcome();
    recorder->get_buffer().add_tick(now, measured_state, output);
  }
  return output;
}

void RobotRuntime::reset_motion() noexcept { implementation_->get_core().reset_motion(); }

bool RobotRuntime::set_holding_signal(std::size_t joint_index, bool is_holding) noexcept {
  return implementation_->get_core().set_holding_signal(joint_index, is_holding);
}

bool RobotRuntime::request_permit() noexcept {
  return implementation_->wake_session(implementation_->get_core().request_permit());
}

bool RobotRuntime::use_permit(RobotTime now) noexcept {
  return implementation_->get_core().use_permit(now);
}

bool RobotRuntime::report_outcome(PickOutcome outcome, const OutcomeDetails& details) noexcept {
  return implementation_->handle_report(
      implementation_->get_core().report_outcome(outcome, details), details);
}

bool RobotRuntime::settle_attempt(PickOutcome outcome, const OutcomeDetails& details) noexcept {
  return implementation_->handle_report(
      implementation_->get_core().settle_attempt(outcome, details), details);
}

void RobotRuntime::notify_scene_change() noexcept {
  implementation_->get_core().notify_scene_change();
  implementation_->wake_session();
}

void RobotRuntime::set_accepting_tasks(bool is_accepting) noexcept {
  implementation_->get_core().set_accepting_tasks(is_accepting);
}

void RobotRuntime::set_activity_mode(ActivityMode mode) noexcept {
  implementation_->get_core().set_activity_mode(mode);
}

bool RobotRuntime::save_recording() noexcept {
  Recorder* recorder = implementation_->get_recorder();
  if (recorder != nullptr) {
    recorder->request_recording();
  }
  return recorder != nullptr;
}

RobotStatus RobotRuntime::get_status() const { return implementation_->get_status(); }

}  // namespace fleetbrain
