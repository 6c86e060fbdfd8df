#include "policy/openpi/openpi_policy.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "protocol/numpy_types.h"
#include "support/common/check.h"

namespace fleetbrain {
namespace {

// The end of a traceback names the exception.
constexpr std::size_t kMaxTracebackBytes = 1000;
// Finite actions show for this long that the server works, which bounds the rate of extra calls.
constexpr Duration kFiniteReplyLifetime = 1s;
constexpr const char* kNeverFiniteMessage = "the actions are not finite for any input so far";

bool has_finite_actions(const OpenpiSettings& settings, const ActionMatrix& actions) {
  for (std::size_t index = 0; index < actions.values.size(); ++index) {
    if (index % actions.column_count < settings.action_joints.size() &&
        !std::isfinite(actions.values[index])) {
      return false;
    }
  }
  return true;
}

PolicyInput make_blank_input(const OpenpiSettings& settings, std::size_t joint_count) {
  PolicyInput input{.joint_positions = std::vector<float>(joint_count)};
  for (const OpenpiInput& mapping : settings.inputs) {
    if (mapping.joints.empty()) {
      Tensor& tensor = input.tensors.emplace_back(mapping.tensor);
      tensor.data.resize(std::accumulate(tensor.shape.begin(), tensor.shape.end(),
                                         get_numpy_type(tensor.element_type).element_bytes,
                                         std::multiplies<>()));
    }
  }
  return input;
}

}  // namespace

OpenpiPolicy::OpenpiPolicy(OpenpiSettings settings, OpenpiServer server, std::size_t joint_count,
                           std::unique_ptr<ServerProcess> process)
    : settings_(std::move(settings)),
      action_settings_{settings_.action_step, settings_.action_joints, settings_.joints},
      server_(std::move(server)),
      joint_count_(joint_count),
      process_(std::move(process)) {
  while (connections_.size() <= settings_.max_session_count) {
    connections_.emplace_back(settings_, server_);
  }
}

void OpenpiPolicy::cancel_calls() {
  if (process_) {
    process_->cancel_calls();
  }
  std::ranges::for_each(connections_, &ServerConnection::cancel_calls);
}

Result<ActionMatrix> OpenpiPolicy::request_actions(ServerConnection& connection,
                                                   BrainTime deadline) {
  const Result<WebsocketClient::Message> reply = connection.exchange_messages(request_, deadline);
  has_reply_ = static_cast<bool>(reply);
  RETURN_IF_ERROR(reply);
  if (reply->is_text) {
    const std::size_t size = std::min(reply->bytes.size(), kMaxTracebackBytes);
    return Error{"the server failed: " +
                 std::string(reply->bytes.substr(reply->bytes.size() - size))};
  }
  outputs_ = decode_openpi_outputs(reply->bytes);
  Result<ActionMatrix> actions = decode_openpi_actions(reply->bytes);
  if (actions && actions->column_count < settings_.action_joints.size()) {
    return Error{"\"actions\" has " + std::to_string(actions->column_count) +
                 " columns, expected at least " + std::to_string(settings_.action_joints.size())};
  }
  if (actions && has_finite_actions(settings_, *actions)) {
    reference_request_.swap(request_);
    last_finite_time_ = read_brain_clock();
  }
  return actions;
}

Result<> OpenpiPolicy::finish_call(const Result<>& result) {
  if (result) {
    return {};
  }
  std::ranges::for_each(connections_, &ServerConnection::close_connection);
  return Error{"openpi server " + server_.url + ": " + result.error().message};
}

Result<> OpenpiPolicy::warm_up() { return finish_call(run_warm_up()); }

// The first call may compile the model. The second shows that the server has its normal latency.
Result<> OpenpiPolicy::run_warm_up() {
  std::ranges::for_each(connections_, &ServerConnection::close_connection);
  if (process_) {
    RETURN_IF_ERROR(process_->start_server(connections_[0], settings_));
  }
  RETURN_IF_ERROR(run_blank_input(settings_.warm_up_timeout));
  RETURN_IF_ERROR(run_blank_input(settings_.request_timeout));
  // A warm-up that passes would blame the robot whose task got no finite actions.
  if (reference_request_.empty() && refused_warm_up_count_ > 0) {
    --refused_warm_up_count_;
    return Error{kNeverFiniteMessage};
  }
  return {};
}

Result<> OpenpiPolicy::run_blank_input(Duration timeout) {
  for (const bool uses_reference : {prefers_reference_, !prefers_reference_}) {
    RETURN_IF_ERROR(connections_[0].select_session(std::nullopt));
    if (uses_reference) {
      request_ = reference_request_;
    } else {
      RETURN_IF_ERROR(encode_openpi_observation(
          settings_, make_blank_input(settings_, joint_count_), request_));
    }
    const Result<ActionMatrix> actions =
        request_actions(connections_[0], read_brain_clock() + timeout);
    RETURN_IF_ERROR(actions);
    if (reference_request_.empty() || has_finite_actions(settings_, *actions)) {
      prefers_reference_ = uses_reference;
      return {};
    }
  }
  return Error{"the actions are not finite for a blank input, nor for one that succeeded before"};
}

Result<> OpenpiPolicy::check_divergence(const PolicyInput& input) {
  if (reference_request_.empty()) {
    if (!input.task) {
      return {};
    }
    refused_warm_up_count_ = ++failed_task_count_;
    return Error{kNeverFiniteMessage};
  }
  return read_brain_clock() - last_finite_time_ > kFiniteReplyLifetime
             ? run_blank_input(settings_.request_timeout)
             : Result<>();
}

Result<> OpenpiPolicy::compute_chunks(std::span<const PolicyInput> inputs,
                                      std::span<PolicyChunk> chunks) {
  faults_.clear();
  for (std::size_t index = 0; index < inputs.size(); ++index) {
    RETURN_IF_ERROR(finish_call(compute_chunk(index, inputs[index], chunks[index])));
  }
  return inputs.empty() ? finish_call(run_blank_input(settings_.request_timeout)) : Result<>();
}

Result<> OpenpiPolicy::compute_chunk(std::size_t input_index, const PolicyInput& input,
                                     PolicyChunk& chunk) {
  chunk = {};
  if (const Result<> result = encode_openpi_observation(settings_, input, request_); !result) {
    faults_.push_back({input_index, /*has_raised=*/false, result.error().message});
    return {};
  }
  const BrainTime deadline = read_brain_clock() + settings_.request_timeout;
  const bool has_session = input.cache && !input.is_calibration;
  ServerConnection& connection = connections_.at(has_session ? input.cache->slot_index + 1 : 0);
  RETURN_IF_ERROR(
      connection.select_session(has_session ? std::optional(input.cache->id) : std::nullopt));
  const Result<ActionMatrix> actions = request_actions(connection, deadline);
  // The history may be half written, or hold the cause.
  if (!actions || !has_finite_actions(settings_, *actions)) {
    connection.end_session();
  }
  if (!actions && has_reply_) {
    // The input is at fault unless the server fails on a blank input too.
    faults_.push_back({input_index, /*has_raised=*/true, actions.error().message});
    return run_blank_input(settings_.request_timeout);
  }
  RETURN_IF_ERROR(actions);
  const std::vector<OutputSeries> outputs = std::move(outputs_);
  if (!has_finite_actions(settings_, *actions)) {
    RETURN_IF_ERROR(check_divergence(input));
  }
  if (!input.task) {
    chunk = {plan_hold(action_settings_, input)};
    return {};
  }
  if (Result<PolicyChunk> plan = resample_actions(action_settings_, input, *actions, outputs)) {
    chunk = *std::move(plan);
  } else {
    faults_.push_back({input_index, /*has_raised=*/false, plan.error().message});
  }
  return {};
}

}  // namespace fleetbrain
