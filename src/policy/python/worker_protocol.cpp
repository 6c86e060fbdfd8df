#include "policy/python/worker_protocol.h"

#include <nlohmann/json.hpp>

#include "config/config_keywords.h"
#include "policy/actions/action_resampler.h"
#include "protocol/numpy_types.h"
#include "support/common/bytes.h"
#include "support/common/check.h"

namespace fleetbrain::python_protocol {
namespace {

using nlohmann::json;

constexpr std::uint32_t kVersion = 1;
constexpr std::size_t kAlignment = 16;
constexpr std::size_t kMaxReplyBytes = 256 << 20;
constexpr double kMaxStepSeconds = 60;

// Appends `bytes` to the data of `message`, and returns their offset.
std::size_t append_data(std::string_view bytes, std::string& message) {
  const std::size_t offset =
      (message.size() - kPrefixBytes + kAlignment - 1) / kAlignment * kAlignment;
  message.resize(kPrefixBytes + offset);
  message += bytes;
  return offset;
}

std::string_view get_raw_bytes(const std::vector<float>& values) {
  return {reinterpret_cast<const char*>(values.data()), values.size() * sizeof(float)};
}

void finish_message(std::string_view header, std::string& message) {
  std::string prefix;
  append_fields(prefix, kVersion, static_cast<std::uint32_t>(message.size() - kPrefixBytes),
                static_cast<std::uint32_t>(header.size()));
  message.replace(0, kPrefixBytes, prefix).append(header);
}

// Writes a batch's header without a tree, because the accelerator waits meanwhile. Each value is
// followed by a comma, which close_container removes.
class HeaderWriter {
 public:
  void append_text(std::string_view text) { text_ += text; }
  void append_values(const auto&... values) { ((append_value(values), text_ += ','), ...); }
  void append_array(const auto&... values) {
    text_ += '[';
    append_values(values...);
    close_container();
  }
  void close_container(std::string_view ending = "],") {
    text_.resize(text_.size() - (text_.ends_with(',') ? 1 : 0));
    text_ += ending;
  }
  [[nodiscard]] std::string_view get_text() const { return text_; }

 private:
  void append_value(std::nullptr_t) { text_ += "null"; }
  void append_value(std::integral auto value) {
    if constexpr (std::is_same_v<decltype(value), bool>) {
      text_ += value ? "true" : "false";
    } else {
      text_ += std::to_string(value);
    }
  }
  // A robot chooses its task id and tensor names, so they may not be UTF-8.
  void append_value(std::string_view value) {
    const bool is_plain = std::ranges::all_of(value, [](unsigned char code) {
      return code >= ' ' && code <= '~' && code != '"' && code != '\\';
    });
    if (is_plain) {
      text_.append(1, '"').append(value).append(1, '"');
    } else {
      text_ += json(value).dump(-1, ' ', false, json::error_handler_t::replace);
    }
  }
  void append_value(const std::vector<std::uint32_t>& shape) {
    text_ += '[';
    for (const std::uint32_t size : shape) {
      append_values(size);
    }
    close_container("]");
  }

  std::string text_;
};

// Writes [name, type, shape, offset, size], or [name, index] of one of the batch's stacks.
void encode_tensor(const Tensor& tensor, const StagedBatch* staged_batch, HeaderWriter& header,
                   std::string& message) {
  if (staged_batch == nullptr || tensor.element_type == ElementType::kOpaque) {
    return header.append_array(tensor.name, get_numpy_type(tensor.element_type).type_string,
                               tensor.shape, append_data(tensor.data, message), tensor.data.size());
  }
  const auto stack = std::ranges::find_if(staged_batch->tensors, [&](const StackedTensor& entry) {
    return entry.format.name == tensor.name;
  });
  header.append_array(tensor.name, stack - staged_batch->tensors.begin());
}

// The joint values are one matrix: the measured positions and velocities, then the committed
// positions, then the committed velocities.
void encode_input(const PolicyInput& input, const StagedBatch* staged_batch, HeaderWriter& header,
                  std::string& message) {
  const Trajectory& committed = input.committed_motion;
  CHECK(input.joint_velocities.size() == input.joint_positions.size() &&
        committed.velocities.size() == committed.positions.size());
  const std::size_t joint_offset = append_data(get_raw_bytes(input.joint_positions), message);
  message += get_raw_bytes(input.joint_velocities);
  message += get_raw_bytes(committed.positions);
  message += get_raw_bytes(committed.velocities);
  header.append_text("[");
  header.append_values(input.site_id.value, input.robot_id.value, input.delay.count(),
                       input.horizon.count(), committed.step.count(),
                       committed.positions.size() / input.joint_positions.size(), joint_offset);
  if (input.task) {
    header.append_array(input.task->id, input.task->payload, input.task->has_permit);
  } else {
    header.append_values(nullptr);
  }
  header.append_text("[");
  for (const Tensor& tensor : input.get_tensors()) {
    encode_tensor(tensor, staged_batch, header, message);
  }
  header.close_container("]],");
}

// Writes null, or [step_ns, waypoint_count, has_velocities, offset].
void encode_plan(const Trajectory& plan, std::size_t joint_count, HeaderWriter& header,
                 std::string& message) {
  if (plan.positions.empty()) {
    return header.append_values(nullptr);
  }
  CHECK(plan.velocities.empty() || plan.velocities.size() == plan.positions.size());
  const std::size_t offset = append_data(get_raw_bytes(plan.positions), message);
  message += get_raw_bytes(plan.velocities);
  header.append_array(plan.step.count(), plan.positions.size() / joint_count,
                      !plan.velocities.empty(), offset);
}

// Workers before 0.5.0 accept no further element in the array of encode_input.
void encode_context(const PolicyInput& input, HeaderWriter& header, std::string& message) {
  header.append_text("[");
  header.append_values(input.sequence.value, to_nanoseconds(input.observation_time),
                       input.scene_version, input.task ? input.task->attempt : 0,
                       static_cast<int>(input.task ? input.task->pick_state : PickState::kIdle),
                       input.is_calibration, append_data(input.state, message), input.state.size());
  if (input.cache && !input.is_calibration) {
    header.append_array(input.cache->id, input.cache->slot_index, input.cache->needs_refresh);
  } else {
    header.append_values(nullptr);
  }
  header.close_container();
}

Result<> consume_values(std::string_view& data, std::size_t count, std::vector<float>& output) {
  if (count > data.size() / sizeof(float)) {
    return Error{"sent a reply with too little data"};
  }
  output.resize(count);
  std::copy_n(data.data(), count * sizeof(float), reinterpret_cast<char*>(output.data()));
  data.remove_prefix(count * sizeof(float));
  return {};
}

Duration decode_seconds(const json& seconds) {
  return from_seconds(std::clamp(seconds.get<double>(), 0.0, kMaxStepSeconds));
}

// `attachments` has "outputs", as {name: [[time_s, value], ...]}, and "state_bytes".
Result<> decode_attachments(const json& attachments, std::string_view& data, PolicyChunk& chunk) {
  const std::size_t state_bytes = attachments.at("state_bytes");
  if (state_bytes > data.size()) {
    return Error{"sent a reply with too little data"};
  }
  chunk.state = data.substr(0, state_bytes);
  data.remove_prefix(state_bytes);
  for (const auto& [name, samples] : attachments.at("outputs").items()) {
    OutputSeries& output = chunk.outputs.emplace_back(name);
    for (const json& sample : samples) {
      output.samples.push_back({decode_seconds(sample.at(0)), sample.at(1)});
    }
  }
  return {};
}

// `columns` is [[joint index, ActionKind], ...].
Result<> decode_columns(const json& columns, std::span<const JointSpecification> joints,
                        ActionSettings& settings) {
  settings.joints.assign(joints.begin(), joints.end());
  for (const json& column : columns) {
    settings.action_joints.push_back({column.at(0), column.at(1)});
    if (settings.action_joints.back().joint_index >= joints.size() ||
        settings.action_joints.back().action_kind > ActionKind::kVelocity) {
      return Error{"sent the invalid action column " + column.dump()};
    }
  }
  return {};
}

// Replaces the actions in chunk.positions by waypoints. Without a column, the arm stops.
Result<> splice_actions(const ActionSettings& settings, const PolicyInput& input,
                        PolicyChunk& chunk) {
  const std::size_t column_count = settings.action_joints.size();
  if (column_count == 0) {
    static_cast<Trajectory&>(chunk) = plan_hold(settings, input);
    return {};
  }
  Result<PolicyChunk> result = resample_actions(settings, input,
                                                {chunk.positions.size() / column_count,
                                                 column_count,
                                                 {chunk.positions.begin(), chunk.positions.end()}},
                                                chunk.outputs);
  RETURN_IF_ERROR(result);
  result->state = std::move(chunk.state);
  chunk = *std::move(result);
  return {};
}

// `description` is [step_s, row_count, has_velocities], followed by the attachments and the action
// columns if there are any. The result has the columns.
Result<std::optional<ActionSettings>> decode_chunk(const json& description,
                                                   std::span<const JointSpecification> joints,
                                                   std::string_view& data, PolicyChunk& chunk) {
  chunk.step = decode_seconds(description.at(0));
  std::optional<ActionSettings> settings;
  if (description.size() > 4) {
    settings = {.action_step = std::max<Duration>(chunk.step, 1us)};
    RETURN_IF_ERROR(decode_columns(description[4], joints, *settings));
  }
  const std::size_t value_count = description.at(1).get<std::uint32_t>() *
                                  (settings ? settings->action_joints.size() : joints.size());
  RETURN_IF_ERROR(consume_values(data, value_count, chunk.positions));
  RETURN_IF_ERROR(
      consume_values(data, description.at(2).get<bool>() ? value_count : 0, chunk.velocities));
  if (description.size() > 3) {
    RETURN_IF_ERROR(decode_attachments(description[3], data, chunk));
  }
  return settings;
}

}  // namespace

void encode_warm_up(const ClusterConfig& config, Duration batch_timeout, std::string& message) {
  json joints = json::array();
  for (const JointSpecification& joint : config.policy.joints) {
    joints.push_back({{"name", joint.name},
                      {"type", kJointTypeNames.at(static_cast<std::size_t>(joint.type))},
                      {"min_position", joint.min_position},
                      {"max_position", joint.max_position},
                      {"max_velocity", joint.max_velocity},
                      {"max_acceleration", joint.max_acceleration}});
  }
  message.assign(kPrefixBytes, 0);
  json header{{"type", "warm_up"},
              {"joints", std::move(joints)},
              {"accepts_progress", true},
              {"accepts_attachments", true},
              {"accepts_example", true},
              {"batch_timeout_s", to_seconds(batch_timeout)},
              {"max_batch", config.policy.max_batch},
              {"horizon_s", to_seconds(config.control.horizon)}};
  if (const std::optional<CacheConfig>& cache = config.policy.cache) {
    // The worker frees a cache only after the brain has stopped using it.
    header["cache"] = {{"max_bytes", static_cast<std::uint64_t>(cache->robot_mib * (1 << 20))},
                       {"has_refresh", cache->refresh_rate_hz > 0},
                       {"idle_timeout_s", 2 * to_seconds(get_cache_idle_timeout(config.control))}};
  }
  finish_message(header.dump(-1, ' ', false, json::error_handler_t::replace), message);
}

void encode_batch(std::span<const PolicyInput> inputs, std::span<const std::size_t> input_indices,
                  const StagedBatch* staged_batch, std::string& message) {
  message.assign(kPrefixBytes, 0);
  HeaderWriter header;
  header.append_text(R"({"type":"batch",)");
  const auto append_list = [&](std::string_view key, const auto& elements, const auto& encode) {
    header.append_text(key);
    header.append_text(":[");
    std::ranges::for_each(elements, encode);
    header.close_container();
  };
  if (staged_batch != nullptr) {
    header.append_text(R"("buffer_index":)");
    header.append_values(staged_batch->buffer_index);
    append_list(R"("stacks")", staged_batch->tensors, [&](const StackedTensor& stack) {
      header.append_array(get_numpy_type(stack.format.element_type).type_string, stack.format.shape,
                          stack.offset);
    });
  }
  append_list(R"("observations")", input_indices, [&](std::size_t index) {
    encode_input(inputs[index], staged_batch, header, message);
  });
  append_list(R"("previous_plans")", input_indices, [&](std::size_t index) {
    encode_plan(inputs[index].previous_plan, inputs[index].joint_positions.size(), header, message);
  });
  append_list(R"("contexts")", input_indices,
              [&](std::size_t index) { encode_context(inputs[index], header, message); });
  header.close_container("}");
  finish_message(header.get_text(), message);
}

Result<MessageSizes> decode_prefix(std::string_view prefix) {
  std::uint32_t version = 0;
  std::uint32_t data_bytes = 0;
  std::uint32_t header_bytes = 0;
  if (!consume_fields(prefix, version, data_bytes, header_bytes) || version != kVersion) {
    return Error{"uses protocol version " + std::to_string(version) + ", expected " +
                 std::to_string(kVersion)};
  }
  if (std::size_t{data_bytes} + header_bytes > kMaxReplyBytes) {
    return Error{"sent a reply of more than " + std::to_string(kMaxReplyBytes) + " bytes"};
  }
  return MessageSizes{data_bytes, header_bytes};
}

Result<BufferSet> decode_reply(std::string_view data, std::string_view header,
                               std::span<const JointSpecification> joints,
                               std::span<const PolicyInput> inputs,
                               std::span<const std::size_t> input_indices,
                               std::span<PolicyChunk> chunks, std::vector<InputFault>& faults) {
  faults.clear();
  try {
    const json reply = json::parse(header);
    if (reply.contains("error")) {
      return Error{"failed: " + reply["error"].get<std::string>()};
    }
    const Duration refresh_time = decode_seconds(reply.value("refresh_duration_s", 0.0));
    for (std::size_t index = 0; index < input_indices.size(); ++index) {
      const std::size_t input_index = input_indices[index];
      PolicyChunk& chunk = chunks[input_index];
      chunk.clear();
      chunk.joint_count = joints.size();
      const json& description = reply.at("chunks").at(index);
      if (description.is_null()) {
        continue;
      }
      const auto settings = decode_chunk(description, joints, data, chunk);
      RETURN_IF_ERROR(settings);
      if (const Result<> result =
              *settings ? splice_actions(**settings, inputs[input_index], chunk) : Result<>();
          !result) {
        chunk.clear();
        faults.push_back({input_index, /*has_raised=*/false, result.error().message});
      }
      chunk.refresh_time = refresh_time;
    }
    for (const json& fault : reply.value("faults", json::array())) {
      const std::size_t index = fault.at(0);
      if (index >= input_indices.size()) {
        return Error{"sent a fault for input " + fault[0].dump() + " of " +
                     std::to_string(input_indices.size())};
      }
      faults.push_back({input_indices[index], fault.at(1), fault.at(2)});
    }
    return BufferSet(reply.value("retained_buffer_mask", UINT64_MAX));
  } catch (const json::exception& exception) {
    return Error{std::string("sent a malformed reply: ") + exception.what()};
  }
}

}  // namespace fleetbrain::python_protocol
