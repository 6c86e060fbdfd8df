#include "api/task_json.h"

#include <absl/time/time.h>

#include <algorithm>
#include <array>
#include <limits>
#include <set>

#include "api/model_json.h"
#include "api/request_input.h"
#include "ledger/state/attempt_history.h"
#include "ledger/state/responses.h"
#include "ledger/state/task_table.h"
#include "ledger/state/unreported_attempts.h"
#include "support/common/check.h"
#include "support/common/labels.h"

namespace fleetbrain {
namespace {

using nlohmann::json;

constexpr std::size_t kMaxBulkTaskCount = 10'000;
constexpr std::size_t kMaxBulkResolutionCount = 1000;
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
constexpr std::array<std::string_view, proto::UnassignableReason_ARRAYSIZE> kUnassignableNames = {
    "",
    "robot_unknown",
    "robot_disabled",
    "labels_unmatched",
    "robot_offline",
    "robot_suspended",
    "robot_paused"};
constexpr std::array<std::string_view, proto::AttemptRecord::Outcome_ARRAYSIZE> kOutcomeNames = {
    "", "picked", "not_picked", "unknown"};
constexpr std::array<std::string_view, proto::TaskEvent::Type_ARRAYSIZE> kTaskEventNames = {
    "picked",         "failed", "cancelled",       "in_doubt", "requeued",      "retried",
    "attempt_failed", "alarm",  "ledger_restored", "stuck",    "help_requested"};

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

Error make_identifier_error(std::string_view name, const json& value) {
  return {fmt::format(
      R"({} must be a string of 1 to {} bytes without control characters, and not "." or "..", )"
      "got {}",
      name, kMaxTaskIdBytes, quote_value(value))};
}

bool is_identifier(const json& value) {
  return value.is_string() && is_valid_task_id(value.get_ref<const std::string&>());
}

Result<> parse_id(const json& value, std::string_view path, std::string& task_id) {
  const auto id = value.find("id");
  if (id == value.end()) {
    return Error{fmt::format("{} is required", get_field_path(path, "id"))};
  }
  if (!is_identifier(*id)) {
    return make_identifier_error(get_field_path(path, "id"), *id);
  }
  task_id = id->get_ref<const std::string&>();
  return {};
}

// Returns nullptr if the field is absent or null.
const json* find_field(const json& object, std::string_view name) {
  const auto field = object.find(name);
  return field != object.end() && !field->is_null() ? &*field : nullptr;
}

Result<> parse_labels(const json& labels, std::string_view path, proto::Task& task) {
  if (!labels.is_array() ||
      !std::all_of(labels.begin(), labels.end(), std::mem_fn(&json::is_string))) {
    return Error{fmt::format("{} must be an array of strings, got {}",
                             get_field_path(path, "labels"), quote_value(labels))};
  }
  Result<std::string> label_set = make_label_set(labels.get<std::vector<std::string>>());
  if (!label_set) {
    return Error{fmt::format("{}; got {}", get_field_path(path, label_set.error().message),
                             quote_value(labels))};
  }
  task.set_labels(std::move(*label_set));
  return {};
}

Result<> parse_due_time(const json& value, std::string_view path, proto::Task& task) {
  std::string text = value.is_string() ? value.get<std::string>() : "";
  std::ranges::replace(text, ' ', 'T');
  absl::Time time;
  if (!absl::ParseTime(absl::RFC3339_full, text, &time, /*err=*/nullptr) ||
      absl::ToUnixMillis(time) <= 0 || absl::ToCivilYear(time, absl::UTCTimeZone()).year() > 9999) {
    return Error{fmt::format(
        "{} must be a time after 1970 with a UTC offset, such as 2027-01-31T14:00:00+01:00, got {}",
        get_field_path(path, "due_at"), quote_value(value))};
  }
  task.set_due_time_ms(absl::ToUnixMillis(time));
  return {};
}

Result<> parse_task(const json& value, std::string_view path, proto::Task& task) {
  RETURN_IF_ERROR(check_fields(
      value, path, {"id", "robot", "priority", "payload", "labels", "group", "due_at"}));
  RETURN_IF_ERROR(parse_id(value, path, *task.mutable_id()));
  if (const json* labels = find_field(value, "labels")) {
    RETURN_IF_ERROR(parse_labels(*labels, path, task));
  }
  if (const json* due_time = find_field(value, "due_at")) {
    RETURN_IF_ERROR(parse_due_time(*due_time, path, task));
  }
  if (const json* group = find_field(value, "group")) {
    RETURN_IF_ERROR(validate_identifier(get_field_path(path, "group"), *group));
    task.set_group(group->get<std::string>());
  }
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

Result<> check_bulk_size(const json& value, std::string_view name, std::size_t max_size) {
  if (value.is_array() && !value.empty() && value.size() <= max_size) {
    return {};
  }
  return Error{fmt::format(
      "{0} must be an array of 1 to {1} {0}, got {2}", name, max_size,
      value.is_array() ? fmt::format("{} {}", value.size(), name) : quote_value(value))};
}

Result<std::uint64_t> parse_attempt(const json& value, std::string_view path) {
  const auto attempt = read_integer_field(value, path, "attempt", 1, kMaxAttempt);
  RETURN_IF_ERROR(attempt);
  if (!*attempt) {
    return Error{get_field_path(path, "attempt is required: copy it from the task")};
  }
  return static_cast<std::uint64_t>(**attempt);
}

Result<proto::ResolveRequest> parse_resolution_fields(const json& value, std::string_view path) {
  static constexpr std::array kStates = {proto::TASK_STATE_PICKED, proto::TASK_STATE_QUEUED,
                                         proto::TASK_STATE_FAILED};
  std::array<std::string_view, kStates.size()> names;
  std::ranges::transform(kStates, names.begin(), get_task_state_name);
  const json resolution = value.value("resolution", json());
  const Result<std::size_t> index = parse_keyword(
      get_field_path(path, "resolution"),
      resolution.is_string() ? resolution.get<std::string>() : resolution.dump(), names);
  RETURN_IF_ERROR(index);
  const Result<std::uint64_t> attempt = parse_attempt(value, path);
  RETURN_IF_ERROR(attempt);
  proto::ResolveRequest request;
  request.set_resolution(kStates[*index]);
  request.set_attempt(*attempt);
  return request;
}

// Writes the fields that an attempt and an event share.
void write_attempt_fields(JsonWriter& writer, const proto::AttemptRecord& attempt) {
  writer.add_number("attempt", attempt.attempt())
      .add_number_or_null("robot", attempt.has_robot_id(), attempt.robot_id())
      .add_string_or_null("failure_reason",
                          get_enum_name(kFailureReasonNames, attempt.failure_reason()))
      .add_string_or_null("doubt_reason", get_enum_name(kDoubtReasonNames, attempt.doubt_reason()))
      .add_string_or_null("resolution",
                          attempt.has_resolution() ? get_task_state_name(attempt.resolution()) : "")
      .add_string_or_null("reason", attempt.details().reason());
  const std::string& text = attempt.details().result();
  if (!text.empty() && text.find('\0') == std::string::npos && json::accept(text)) {
    writer.add_json("result", remove_byte_order_mark(text));
  } else {
    writer.add_string_or_null("result", text);
  }
}

void write_attempts(JsonWriter& writer, const proto::Task& task) {
  writer.begin_array("attempts");
  for (const proto::AttemptRecord& attempt : list_attempts(task)) {
    write_attempt(writer.begin_object(), task, attempt);
    write_model_versions(writer, attempt.model_versions());
    writer.end_object();
  }
  writer.end_array();
}

}  // namespace

void write_attempt(JsonWriter& writer, const proto::Task& task,
                   const proto::AttemptRecord& attempt) {
  write_attempt_fields(writer, attempt);
  writer.add_string_or_null("outcome", get_enum_name(kOutcomeNames, attempt.outcome()))
      .add_time_or_null("assigned_at", attempt.has_assign_delay_ms(),
                        task.submit_time_ms() + attempt.assign_delay_ms())
      .add_time_or_null("ended_at", attempt.outcome() != proto::AttemptRecord::OUTCOME_NONE,
                        task.submit_time_ms() + attempt.end_delay_ms());
}

Result<> validate_identifier(std::string_view name, const json& value) {
  return is_identifier(value) ? Result<>() : make_identifier_error(name, value);
}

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
  RETURN_IF_ERROR(check_bulk_size(root->at("tasks"), "tasks", kMaxBulkTaskCount));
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
  const Result<json> root = parse_json_body(body);
  RETURN_IF_ERROR(root);
  RETURN_IF_ERROR(check_fields(*root, "", {"resolution", "attempt"}));
  return parse_resolution_fields(*root, "");
}

Result<proto::ResolveRequest> parse_resolution_entry(const json& value, std::string_view path) {
  RETURN_IF_ERROR(check_fields(value, path, {"id", "resolution", "attempt"}));
  Result<proto::ResolveRequest> request = parse_resolution_fields(value, path);
  RETURN_IF_ERROR(request);
  RETURN_IF_ERROR(parse_id(value, path, *request->mutable_id()));
  return request;
}

Result<std::vector<proto::ResolveRequest>> parse_resolutions(std::string_view body) {
  Result<json> root = parse_json_body(body);
  RETURN_IF_ERROR(root);
  RETURN_IF_ERROR(check_fields(*root, "", {"resolutions"}));
  const json& entries = (*root)["resolutions"];
  RETURN_IF_ERROR(check_bulk_size(entries, "resolutions", kMaxBulkResolutionCount));
  std::vector<proto::ResolveRequest> requests;
  std::set<std::string> task_ids;
  for (const json& entry : entries) {
    const std::string path = fmt::format("resolutions[{}]", requests.size());
    Result<proto::ResolveRequest> request = parse_resolution_entry(entry, path);
    RETURN_IF_ERROR(request);
    if (!task_ids.insert(request->id()).second) {
      return Error{fmt::format("{}.id repeats {}", path, quote_value(request->id()))};
    }
    requests.push_back(std::move(*request));
  }
  return requests;
}

Result<proto::RetryRequest> parse_retry(std::string_view body) {
  const Result<json> root = parse_json_body(body);
  RETURN_IF_ERROR(root);
  RETURN_IF_ERROR(check_fields(*root, "", {"attempt"}));
  const Result<std::uint64_t> attempt = parse_attempt(*root, "");
  RETURN_IF_ERROR(attempt);
  proto::RetryRequest request;
  request.set_attempt(*attempt);
  return request;
}

Result<proto::PriorityRequest> parse_priority_change(std::string_view body) {
  const Result<json> root = parse_json_body(body);
  RETURN_IF_ERROR(root);
  RETURN_IF_ERROR(check_fields(*root, "", {"priority"}));
  const auto priority = read_integer_field(*root, "", "priority", -kMaxPriority, kMaxPriority);
  RETURN_IF_ERROR(priority);
  if (!*priority) {
    return Error{"priority is required"};
  }
  proto::PriorityRequest request;
  request.set_priority(static_cast<std::int32_t>(**priority));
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
      .add_string_or_null("group", task.group())
      .add_time_or_null("due_at", task.due_time_ms() != 0, task.due_time_ms())
      .add_number("retries", task.retry_count())
      .add_boolean("retryable", is_retryable(task))
      .add_string_or_null("unassignable_reason", get_reason_name(task.unassignable_reason()));
  write_labels(writer, task.labels());
  write_attempts(writer, task);
  writer.end_object();
}

void write_event(JsonWriter& writer, const proto::TaskEvent& event, std::string_view cursor) {
  writer.begin_object()
      .add_number("sequence", event.sequence())
      .add_string("cursor", cursor)
      .add_string("type", get_enum_name(kTaskEventNames, event.type()))
      .add_time("time", event.time_ms())
      .add_string_or_null("task_id", event.task_id())
      .add_string_or_null("group", event.group())
      .add_string_or_null("alarm", get_enum_name(kAlarmNames, event.alarm()));
  write_attempt_fields(writer, event.attempt());
  write_model_versions(writer, event.attempt().model_versions());
  if (event.is_possible_repeat()) {
    writer.add_boolean("possible_repeat", true);
  }
  writer.end_object();
}

void write_labels(JsonWriter& writer, std::string_view label_set) {
  writer.begin_array("labels");
  while (!label_set.empty()) {
    writer.add_string({}, take_token(label_set, kLabelTerminator));
  }
  writer.end_array();
}

std::string_view get_reason_name(proto::UnassignableReason reason) {
  return get_enum_name(kUnassignableNames, reason);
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
  if (result.unassignable_reason() != proto::UNASSIGNABLE_REASON_NONE) {
    writer.add_string("unassignable_reason", get_reason_name(result.unassignable_reason()));
  }
  writer.end_object();
}

}  // namespace fleetbrain
