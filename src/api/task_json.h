#pragma once

#include <string_view>

#include "api/json_writer.h"
#include "fleetbrain/result.h"
#include "proto/task.pb.h"

// The JSON form of tasks (docs/api.md).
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

void write_task(JsonWriter& writer, const proto::Task& task);
int get_http_status(const proto::SubmitResult& result);
void write_submit_result(JsonWriter& writer, std::string_view task_id,
                         const proto::SubmitResult& result);

}  // namespace fleetbrain
