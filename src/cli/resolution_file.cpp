#include "cli/resolution_file.h"

#include <fmt/format.h>

#include <set>

#include "api/strict_json.h"
#include "api/task_json.h"
#include "cli/task_file.h"
#include "support/common/check.h"

namespace fleetbrain {
namespace {

// Returns an object with the fields of a listed task that a resolution does not have.
nlohmann::json make_ignored_fields() {
  JsonWriter writer;
  write_task(writer, proto::Task());
  nlohmann::json fields = nlohmann::json::parse(writer.finish_text());
  fields.erase("id");
  fields.erase("attempt");
  return fields;
}

// Fails if a listed task states an outcome, which an operator may have entered.
Result<> check_listed_doubt(nlohmann::json& task) {
  const auto make_error = [](std::string_view name, const nlohmann::json& value) {
    return Error{
        fmt::format("{} is {}, so --resolution does not apply; remove the task, or give it a field "
                    "\"resolution\" beside its id",
                    name, quote_value(value))};
  };
  if (task.contains("state") && task["state"] != "in_doubt") {
    return make_error("state", task["state"]);
  }
  for (nlohmann::json& attempt : task["attempts"]) {
    if (!attempt.is_object() || attempt["attempt"] != task["attempt"]) {
      continue;
    }
    if (!attempt["resolution"].is_null()) {
      return make_error("the resolution in attempts", attempt["resolution"]);
    }
    const nlohmann::json& outcome = attempt["outcome"];
    const bool matches_resolution = outcome == "not_picked" && task["resolution"] != "picked";
    if (!outcome.is_null() && outcome != "unknown" && !matches_resolution) {
      return make_error("the outcome in attempts", outcome);
    }
  }
  return {};
}

}  // namespace

Result<std::vector<Json>> read_resolution_file(const std::string& path,
                                               const std::string& default_resolution) {
  const nlohmann::json ignored_fields = make_ignored_fields();
  std::set<std::string> task_ids;
  const auto validate_record = [&](nlohmann::json& record) -> Result<> {
    if (record.is_object()) {
      if (record.emplace("resolution", default_resolution).second) {
        RETURN_IF_ERROR(check_listed_doubt(record));
      }
      for (const auto& field : ignored_fields.items()) {
        record.erase(field.key());
      }
    }
    const auto request = parse_resolution_entry(record, "");
    RETURN_IF_ERROR(request);
    if (!task_ids.insert(request->id()).second) {
      return Error{fmt::format("id repeats {}", quote_value(request->id()))};
    }
    return {};
  };
  return read_task_file(path, {.validate_record = validate_record, .unchecked_field = "attempts"});
}

}  // namespace fleetbrain
