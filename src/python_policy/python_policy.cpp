#include "python_policy/python_policy.h"

#include <sys/eventfd.h>

#include "common/check.h"
#include "python_policy/worker_protocol.h"

namespace fleetbrain {

PythonPolicy::PythonPolicy(const PythonSettings& settings, const ClusterConfig& config,
                           const std::filesystem::path& working_directory, BrainId brain_id,
                           std::size_t worker_index)
    : settings_(settings),
      command_{settings.command,
               working_directory.empty() ? "." : working_directory,
               {"FLEETBRAIN_BRAIN_ID=" + std::to_string(brain_id.value),
                "FLEETBRAIN_WORKER_INDEX=" + std::to_string(worker_index)}},
      joint_count_(config.policy.joints.size()),
      cancel_event_(eventfd(0, EFD_CLOEXEC)) {
  CHECK(joint_count_ > 0);
  python_protocol::encode_warm_up(config, warm_up_request_);
}

Result<> PythonPolicy::warm_up() {
  if (!cancel_event_) {
    return Error{"cannot open an eventfd"};
  }
  process_.reset();
  auto process = WorkerProcess::start_process(command_, cancel_event_.get());
  RETURN_IF_ERROR(process);
  process_ = *std::move(process);
  return call_worker(warm_up_request_, settings_.warm_up_timeout, {});
}

Result<> PythonPolicy::compute_chunks(std::span<const PolicyInput> inputs,
                                      std::span<Trajectory> chunks) {
  if (process_ == nullptr) {
    return Error{"the policy process is not running"};
  }
  python_protocol::encode_batch(inputs, request_);
  return call_worker(request_, settings_.batch_timeout, chunks);
}

void PythonPolicy::cancel_calls() { eventfd_write(cancel_event_.get(), 1); }

Result<> PythonPolicy::call_worker(std::string_view request, Duration timeout,
                                   std::span<Trajectory> chunks) {
  const BrainTime deadline = read_brain_clock() + timeout;
  const Result<> result = exchange_messages(request, deadline, chunks);
  if (result) {
    return {};
  }
  const std::string time_limit =
      read_brain_clock() >= deadline ? "timeout " + std::to_string(timeout / 1ms) + " ms; " : "";
  const std::string ending = std::exchange(process_, nullptr)->stop_process();
  return Error{"the policy process " + result.error().message + " (" + time_limit + "ended with " +
               ending + ")"};
}

Result<> PythonPolicy::exchange_messages(std::string_view request, BrainTime deadline,
                                         std::span<Trajectory> chunks) {
  RETURN_IF_ERROR(process_->send_bytes(request, deadline));
  reply_.resize(python_protocol::kPrefixBytes);
  RETURN_IF_ERROR(process_->receive_bytes(reply_, deadline));
  const auto sizes = python_protocol::decode_prefix(reply_);
  RETURN_IF_ERROR(sizes);
  reply_.resize(sizes->data_bytes + sizes->header_bytes);
  RETURN_IF_ERROR(process_->receive_bytes(reply_, deadline));
  const std::string_view body = reply_;
  return python_protocol::decode_reply(body.substr(0, sizes->data_bytes),
                                       body.substr(sizes->data_bytes), joint_count_, chunks);
}

}  // namespace fleetbrain
