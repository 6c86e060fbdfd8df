#include "api/task_json.h"

#include <algorithm>
#include <array>
#include <limits>

#include "api/request_input.h"
#include "ledger/state/responses.h"
#include "ledger/state/task_table.h"
#include "support/common/check.h"

namespace fleetbrain {
namespace {

using nlohmann::json;

constexpr std::size_t kMaxBulkTaskCount = 10'000;
constexpr std::size_t kMaxPayloadBytes = 4096;
constexpr std::int64_t kMaxPriority = 1000;
constexpr std::int64_t kMaxAttempt = (std::int64_t{1} << 53) - 1;

// Indexed by the enumerations' values.
constexpr std::array<std::string_view, proto::DoubtReason_ARRAYSIZE> kDoubtReasonNames = {
    "", "robot_silent", "robot_restarted", "robot_unsure", "ledger_restored"};
constexpr std::array<std::string_view, proto::Alarm_ARRAYSIZE> kAlarmNames = {
    "", "picked_twice", "picked_after_restart", "picked_after_close", "not_picked", "unknown_task"};
constexpr std::array<std::string_view, proto::FailureReason_ARRAYSIZE> kFailureReasonNames = {
    "",
    "grasp_failed",
    "given_back",
    "policy_refused",
    "robot_restarted",
    "robot_silent",
    "control_lost"};

// A version 1 ledger has not counted its requeues, but most have left an entry.
std::uint32_t count_requeues(const proto::Task& task) {
  const auto entry_count = std::ranges::count(task.unreported_attempts(), proto::TASK_STATE_QUEUED,
                                              &proto::UnreportedAttempt::resolution);
  return std::max(task.requeue_count(), static_cast<std::uint32_t>(entry_count));
}

// Clients remove "." and ".." from a path, so such a task could not be read.
bool is_valid_task_id(std::string_view id) {
  return !id.empty() && id.size() <= kMaxTaskIdBytes && id != "." && id != ".." &&
         std::ranges::none_of(id, [](unsigned char byte) { return byte < ' ' || byte == 0x7f; });
}

int get_depth(const json& value) {
  int depth = 0;
  if (value.is_structured()) {
    for (const json& element : value) {
      depth = std::max(depth, get_depth(element));
    }
    ++depth;
  }
  return depth;
}

Result<> parse_payload(const json& value, std::string_view path, proto::Task& task) {
  const auto payload = value.find("payload");
  if (payload == value.end() || payload->is_null()) {
    return {};
  }
  task.set_payload(payload->dump());
  if (const int depth = get_depth(*payload);
      task.payload().size() > kMaxPayloadBytes || depth > kMaxPayloadDepth) {
    return Error{fmt::format("{} must have at most {} bytes and {} levels, got {} and {}",
                             get_field_path(path, "payload"), kMaxPayloadBytes, kMaxPayloadDepth,
                             task.payload().size(), depth)};
  }
  return {};
}

Result<> parse_task(const json& value, std::string_view path, proto::Task& task) {
  RETURN_IF_ERROR(check_fields(value, path, {"id", "robot", "priority", "payload"}));
  const auto id = value.find("id");
  if (id == value.end()) {
    return Error{fmt::format("{} is required", get_field_path(path, "id"))};
  }
  if (!id->is_string() || !is_valid_task_id(id->get_ref<const std::string&>())) {
    return Error{fmt::format(
        R"({} must be a string of 1 to {} bytes without control characters, and not "." or "..", )"
        "got {}",
        get_field_path(path, "id"), kMaxTaskIdBytes, quote_value(*id))};
  }
  task.set_id(id->get_ref<const std::string&>());
  const auto robot =
      read_integer_field(value, path, "robot", 0, std::numeric_limits<std::uint32_t>::max());
  RETURN_IF_ERROR(robot);
  if (*robot) {
    task.set_pinned_robot_id(static_cast<std::uint32_t>(**robot));
  }
  const auto priority = read_integer_field(value, path, "priority", -kMaxPriority, kMaxPriority);
  RETURN_IF_ERROR(priority);
  task.set_priority(static_cast<std::int32_t>(priority->value_or(0)));
  return parse_payload(value, path, task);
}

}  // namespace

Result<Submission> parse_submission(std::string_view body) {
  Submission submission;
  Result<> task_result;
  const auto add_task = [&](std::size_t index, const json& task) {
    if (task_result && index < kMaxBulkTaskCount) {
      task_result =
          parse_task(task, fmt::format("tasks[{}]", index), *submission.request.add_tasks());
    }
  };
  const Result<json> root = parse_json_body(body, {"tasks", add_task});
  RETURN_IF_ERROR(root);
  submission.is_bulk = root->contains("tasks");
  if (!submission.is_bulk) {
    RETURN_IF_ERROR(parse_task(*root, "", *submission.request.add_tasks()));
    return submission;
  }
  RETURN_IF_ERROR(check_fields(*root, "", {"tasks"}));
  const json& tasks = root->at("tasks");
  if (!tasks.is_array() || tasks.empty() || tasks.size() > kMaxBulkTaskCount) {
    return Error{
        fmt::format("tasks must be an array of 1 to {} tasks, got {}", kMaxBulkTaskCount,
                    tasks.is_array() ? fmt::format("{} tasks", tasks.size()) : quote_value(tasks))};
  }
  RETURN_IF_ERROR(task_result);
  return submission;
}

Result<> validate_task(std::string_view body) {
  const Result<json> root = parse_json_body(body);
  RETURN_IF_ERROR(root);
  proto::Task task;
  return parse_task(*root, "task", task);
}

Result<proto::ResolveRequest> parse_resolution(std::string_view body) {
  static constexpr std::array kStates = {proto::TASK_STATE_PICKED, proto::TASK_STATE_QUEUED,
                                         proto::TASK_STATE_FAILED};
  std::array<std::string_view, kStates.size()> names;
  std::ranges::transform(kStates, names.begin(), get_task_state_name);
  const Result<json> root = parse_json_body(body);
  RETURN_IF_ERROR(root);
  RETURN_IF_ERROR(check_fields(*root, "", {"resolution", "attempt"}));
  const json resolution = root->value("resolution", json());
  const Result<std::size_t> index = parse_keyword(
      "resolution", resolution.is_string() ? resolution.get<std::string>() : resolution.dump(),
      names);
  RETURN_IF_ERROR(index);
  const auto attempt = read_integer_field(*root, "", "attempt", 1, kMaxAttempt);
  RETURN_IF_ERROR(attempt);
  if (!*attempt) {
    return Error{"attempt is required: copy it from the task"};
  }
  proto::ResolveRequest request;
  request.set_resolution(kStates[*index]);
  request.set_attempt(**attempt);
  return request;
}

void write_task(JsonWriter& writer, const proto::Task& task) {
  writer.begin_object()
      .add_string("id", task.id())
      .add_string("state", get_task_state_name(task.state()))
      .add_number_or_null("robot", task.has_pinned_robot_id(), task.pinned_robot_id())
      .add_number("priority", task.priority())
      .add_json("payload", task.payload().empty() ? std::string_view("null") : task.payload())
      .add_number("attempt", task.attempt())
      .add_number_or_null("assigned_robot", task.has_robot_id(), task.robot_id())
      .add_number("failed_attempts", task.failed_attempt_count())
      .add_number("returned_attempts", task.returned_attempt_count())
      .add_number("requeues", count_requeues(task))
      .add_string_or_null("failure_reason",
                          get_enum_name(kFailureReasonNames, task.failure_reason()))
      .add_number_or_null("pick_sequence", task.pick_sequence() != 0, task.pick_sequence())
      .add_string_or_null("doubt_reason", get_enum_name(kDoubtReasonNames, task.doubt_reason()))
      .add_string_or_null("alarm", get_enum_name(kAlarmNames, task.alarm()))
      .add_time("submitted_at", task.submit_time_ms())
      .add_time("updated_at", task.submit_time_ms() + task.update_delay_ms())
      .end_object();
}

int get_http_status(const proto::SubmitResult& result) {
  switch (result.kind()) {
    case proto::SubmitResult::KIND_CREATED:
      return 201;
    case proto::SubmitResult::KIND_DUPLICATE:
      return 200;
    case proto::SubmitResult::KIND_CONFLICT:
      return 409;
    default:
      return 429;
  }
}

void write_submit_result(JsonWriter& writer, std::string_view task_id,
                         const proto::SubmitResult& result) {
  writer.begin_object().add_string("id", task_id).add_number("status", get_http_status(result));
  if (result.error_message().empty()) {
    writer.add_string("state", get_task_state_name(result.state()));
  } else {
    writer.add_string("detail", result.error_message());
  }
  writer.end_object();
}

}  // namespace fleetbrain
