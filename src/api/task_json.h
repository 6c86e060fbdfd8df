#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string_view>
#include <vector>

#include "api/json_writer.h"
#include "fleetbrain/result.h"
#include "proto/task.pb.h"

// The JSON form of tasks (docs/reference/api.md).
namespace fleetbrain {

struct Submission {
  proto::SubmitRequest request;
  bool is_bulk = false;
};

Result<Submission> parse_submission(std::string_view body);
// Fails if the API would refuse `body` as a single task.
Result<> validate_task(std::string_view body);
// Leaves the id unset.
Result<proto::ResolveRequest> parse_resolution(std::string_view body);
// The same.
Result<proto::RetryRequest> parse_retry(std::string_view body);
Result<proto::PriorityRequest> parse_priority_change(std::string_view body);
// One element of a bulk resolution, which `path` names.
Result<proto::ResolveRequest> parse_resolution_entry(const nlohmann::json& value,
                                                     std::string_view path);
Result<std::vector<proto::ResolveRequest>> parse_resolutions(std::string_view body);
// For a task's id or group.
Result<> validate_identifier(std::string_view name, const nlohmann::json& value);

void write_task(JsonWriter& writer, const proto::Task& task);
// Writes the fields into an open object.
void write_attempt(JsonWriter& writer, const proto::Task& task,
                   const proto::AttemptRecord& attempt);
void write_event(JsonWriter& writer, const proto::TaskEvent& event, std::string_view cursor);
void write_labels(JsonWriter& writer, std::string_view label_set);
std::string_view get_reason_name(proto::UnassignableReason reason);
int get_http_status(const proto::SubmitResult& result);
void write_submit_result(JsonWriter& writer, std::string_view task_id,
                         const proto::SubmitResult& result);

}  // namespace fleetbrain
