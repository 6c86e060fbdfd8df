#include "policy/python/python_policy.h"

#include <sys/eventfd.h>
#include <sys/wait.h>

#include <cmath>
#include <csignal>
#include <numeric>

#include "motion/chunk_validation.h"
#include "motion/motion_plan.h"
#include "policy/python/worker_protocol.h"
#include "support/common/check.h"
#include "support/common/process.h"

namespace fleetbrain {
namespace {

// Below the default, so that a reply's reader preempts the process, which then polls its socket.
constexpr Duration kWorkerTimeSlice = 300us;

}  // namespace

PythonPolicy::PythonPolicy(const PythonSettings& settings, const ClusterConfig& config,
                           const std::filesystem::path& working_directory, BrainId brain_id,
                           std::size_t worker_index, OutputHandler handle_output,
                           IsolationSettings isolation, std::size_t max_batch_bytes)
    : settings_(settings),
      command_(make_worker_command(settings.command, working_directory, brain_id, worker_index,
                                   std::move(isolation))),
      handle_output_(std::move(handle_output)),
      joints_(config.policy.joints),
      horizon_(config.control.horizon),
      stager_(config.policy.max_batch, max_batch_bytes),
      cancel_event_(eventfd(0, EFD_CLOEXEC)) {
  CHECK(!joints_.empty());
  python_protocol::encode_warm_up(config, settings.batch_timeout, warm_up_request_);
}

Result<> PythonPolicy::warm_up() {
  if (!cancel_event_) {
    return Error{"cannot open an eventfd"};
  }
  process_.reset();
  stager_.reset_buffers();
  submission_.reset();
  auto process = std::make_unique<WorkerProcess>(cancel_event_.get());
  set_time_slice(0ns);  // The process inherits it.
  RETURN_IF_ERROR(process->start_process(command_, handle_output_));
  set_time_slice(kWorkerTimeSlice);
  process_ = std::move(process);
  const Duration timeout = settings_.warm_up_timeout;
  BrainTime start_time = read_brain_clock();
  Result<> result = process_->send_first_bytes(warm_up_request_, start_time + timeout);
  while (result) {
    result = receive_message(start_time + timeout);
    if (!result || reply_ != python_protocol::kProgressHeader) {
      break;
    }
    start_time = read_brain_clock();
  }
  RETURN_IF_ERROR(finish_call(result ? check_warm_up_reply() : result, start_time, timeout));
  if (std::optional<PolicyInput> input = std::exchange(failed_reference_, std::nullopt)) {
    const auto fault = run_reference(*input, timeout);
    RETURN_IF_ERROR(fault);
    if (*fault) {
      references_.suspend_checks(read_brain_clock());
    } else {
      references_.add_input(*std::move(input));
    }
  }
  return {};
}

Result<> PythonPolicy::check_warm_up_reply() {
  // The policy has refused its example, or the worker's package is older than 0.5.0.
  if (reply_data_bytes_ == 0) {
    return decode_reply({}, {}, {});
  }
  // As Worker.make_example: at rest in the middle of each joint's range.
  JointSample start(joints_.size());
  PolicyInput example;
  for (std::size_t index = 0; index < joints_.size(); ++index) {
    const double middle = (joints_[index].min_position + joints_[index].max_position) / 2;
    start.positions[index] = std::isfinite(middle) ? middle : 0;
  }
  example.joint_positions.assign(start.positions.begin(), start.positions.end());
  example.joint_velocities.resize(joints_.size());
  example.delay = 1ms;
  example.committed_motion = {joints_.size(), example.delay, example.joint_positions,
                              std::vector<float>(2 * joints_.size())};
  std::ranges::copy(example.joint_positions,
                    std::back_inserter(example.committed_motion.positions));
  example.horizon = horizon_;
  PolicyChunk chunk;
  const std::size_t input_index = 0;
  RETURN_IF_ERROR(decode_reply({&example, 1}, {&input_index, 1}, {&chunk, 1}));
  const Result<> result = faults_.empty() ? fit_trajectory(joints_, start.get_state(), {}, chunk)
                                          : Error{faults_.front().message};
  return result ? result
                : Error{"answered its example with an unusable chunk: " + result.error().message};
}

void PythonPolicy::submit_batch(std::span<const PolicyInput> inputs) {
  if (process_ != nullptr && !submission_) {
    submission_ = send_batch(inputs, settings_.batch_timeout, stager_.stage_batch(inputs));
  }
}

Result<> PythonPolicy::compute_chunks(std::span<const PolicyInput> inputs,
                                      std::span<PolicyChunk> chunks) {
  if (process_ == nullptr) {
    return Error{"the policy process is not running"};
  }
  submit_batch(inputs);
  stager_.copy_predicted_inputs();
  RETURN_IF_ERROR(receive_chunks(std::exchange(submission_, std::nullopt).value(), inputs, chunks));
  const PolicyInput* reference = references_.handle_batch(read_brain_clock(), inputs, faults_);
  if (reference == nullptr) {
    return {};
  }
  const auto fault = run_reference(*reference, settings_.batch_timeout);
  if (fault && references_.record_check(read_brain_clock(), *fault)) {
    return {};
  }
  failed_reference_ = references_.take_input();
  RETURN_IF_ERROR(fault);
  const Error error{"raised on a task input that it had accepted: " + (*fault)->message};
  return finish_call(error, read_brain_clock(), Duration::max());
}

Result<std::optional<InputFault>> PythonPolicy::run_reference(const PolicyInput& input,
                                                              Duration timeout) {
  std::vector<InputFault> faults = std::exchange(faults_, {});
  PolicyChunk chunk;
  const Result<> result =
      receive_chunks(send_batch({&input, 1}, timeout), {&input, 1}, {&chunk, 1});
  faults_.swap(faults);
  RETURN_IF_ERROR(result);
  return !faults.empty() && faults[0].has_raised ? std::optional(faults[0]) : std::nullopt;
}

PythonPolicy::Submission PythonPolicy::send_batch(std::span<const PolicyInput> inputs,
                                                  Duration timeout,
                                                  const std::optional<StagedBatch>& staged_batch) {
  Submission submission{read_brain_clock(), timeout, std::vector<std::size_t>(inputs.size())};
  if (staged_batch) {
    submission.input_indices = staged_batch->input_indices;
  } else {
    std::iota(submission.input_indices.begin(), submission.input_indices.end(), 0);
  }
  python_protocol::encode_batch(inputs, submission.input_indices,
                                staged_batch ? &*staged_batch : nullptr, request_);
  submission.result = process_->send_bytes(request_, submission.start_time + timeout,
                                           staged_batch ? staged_batch->descriptor.get() : -1);
  return submission;
}

Result<> PythonPolicy::receive_chunks(const Submission& submission,
                                      std::span<const PolicyInput> inputs,
                                      std::span<PolicyChunk> chunks) {
  const auto receive_reply = [&]() -> Result<> {
    const BrainTime deadline = submission.start_time + submission.timeout;
    RETURN_IF_ERROR(submission.result);
    RETURN_IF_ERROR(receive_message(deadline));
    // A rerun needs the original arrays, and the policy may have modified those in the buffer.
    if (reply_ == python_protocol::kResendHeader) {
      python_protocol::encode_batch(inputs, submission.input_indices, nullptr, request_);
      RETURN_IF_ERROR(process_->send_bytes(request_, deadline));
      RETURN_IF_ERROR(receive_message(deadline));
    }
    return decode_reply(inputs, submission.input_indices, chunks);
  };
  return finish_call(receive_reply(), submission.start_time, submission.timeout);
}

Result<> PythonPolicy::check_health() {
  if (process_ == nullptr) {
    return Error{"the policy process is not running"};
  }
  return finish_call(process_->check_idle(), read_brain_clock(), Duration::max());
}

void PythonPolicy::cancel_calls() { eventfd_write(cancel_event_.get(), 1); }

Result<> PythonPolicy::finish_call(const Result<>& result, BrainTime start_time, Duration timeout) {
  if (result) {
    return {};
  }
  const std::string time_limit = read_brain_clock() - start_time >= timeout
                                     ? "timeout " + std::to_string(timeout / 1ms) + " ms; "
                                     : "";
  const std::string ending = std::exchange(process_, nullptr)->stop_process();
  // A shell reports its command's signal as an exit status. The reply is from report_termination.
  was_terminated_ = ending.starts_with(kOutdatedViewPrefix) ||
                    result.error().message == "failed: received SIGTERM" ||
                    ending.ends_with(describe_wait_status(W_EXITCODE(0, SIGTERM))) ||
                    ending.ends_with(describe_wait_status(W_EXITCODE(128 + SIGTERM, 0)));
  return Error{"the policy process " + result.error().message + " (" + time_limit + ending + ")"};
}

Result<> PythonPolicy::receive_message(BrainTime deadline) {
  reply_.resize(python_protocol::kPrefixBytes);
  RETURN_IF_ERROR(process_->receive_bytes(reply_, deadline));
  const auto sizes = python_protocol::decode_prefix(reply_);
  RETURN_IF_ERROR(sizes);
  reply_.resize(sizes->data_bytes + sizes->header_bytes);
  reply_data_bytes_ = sizes->data_bytes;
  return process_->receive_bytes(reply_, deadline);
}

Result<> PythonPolicy::decode_reply(std::span<const PolicyInput> inputs,
                                    std::span<const std::size_t> input_indices,
                                    std::span<PolicyChunk> chunks) {
  const std::string_view body = reply_;
  const Result<BufferSet> retained_buffers = python_protocol::decode_reply(
      body.substr(0, reply_data_bytes_), body.substr(reply_data_bytes_), joints_, inputs,
      input_indices, chunks, faults_);
  RETURN_IF_ERROR(retained_buffers);
  stager_.set_retained_buffers(*retained_buffers);
  return {};
}

}  // namespace fleetbrain
