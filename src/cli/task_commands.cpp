#include <fmt/format.h>

#include "api/task_json.h"
#include "cli/api_client.h"
#include "cli/command.h"
#include "cli/resolution_file.h"
#include "cli/task_file.h"
#include "cli/trace_output.h"
#include "support/common/check.h"

namespace fleetbrain {
namespace {

constexpr std::size_t kTaskPageSize = 1000;
// A request must cross a slow link within the timeout of one attempt.
constexpr std::size_t kMaxPageByteCount = std::size_t{512} * 1024;

struct TaskArguments {
  std::string site;
  std::string id;
  std::string file;
  std::int64_t robot = -1;
  int priority = 0;
  std::string payload = "null";
  std::vector<std::string> labels;
  std::string group;
  std::string due_time;
  TimeFormat time_format;
  bool accepts_all_rows = false;
  std::string state;
  std::string after;
  std::size_t limit = 100;
  std::string resolution;
  std::int64_t attempt = -1;

  [[nodiscard]] std::string get_tasks_path() const { return get_site_path(site) + "/tasks"; }
  [[nodiscard]] std::string get_task_path() const {
    return get_tasks_path() + "/" + encode_url_component(id);
  }
};

Result<> print_task(const GlobalOptions& options, const Result<Json>& task) {
  RETURN_IF_ERROR(task);
  if (options.is_json) {
    print_json(*task);
    return {};
  }
  Json fields = *task;
  fields.erase("attempts");
  print_fields(fields);
  if (const Json attempts = task->value("attempts", Json()); !attempts.empty()) {
    fmt::print("\n");
    print_table(attempts, {"attempt", "robot", "assigned_at", "ended_at", "outcome",
                           "failure_reason", "doubt_reason", "resolution", "reason", "result"});
  }
  return {};
}

void warn_of_unassignable_tasks(const Json& results) {
  const auto is_unassignable = [](const Json& result) {
    return result.contains("unassignable_reason");
  };
  if (const auto first = std::find_if(results.begin(), results.end(), is_unassignable);
      first != results.end()) {
    print_diagnostic("warning: no robot can take {} of the tasks now; the first is {}: {}\n",
                     std::count_if(first, results.end(), is_unassignable),
                     format_cell(first->at("id")), format_cell(first->at("unassignable_reason")));
  }
}

Result<> submit_one_task(const GlobalOptions& options, const TaskArguments& arguments) {
  const auto payload = parse_json(arguments.payload);
  if (!payload) {
    return Error{"--payload: " + payload.error().message};
  }
  Json task = {{"id", arguments.id},
               {"robot", arguments.robot < 0 ? Json() : Json(arguments.robot)},
               {"priority", arguments.priority},
               {"payload", *payload}};
  if (!arguments.labels.empty()) {
    task["labels"] = arguments.labels;
  }
  if (!arguments.group.empty()) {
    task["group"] = arguments.group;
  }
  if (!arguments.due_time.empty()) {
    const Result<std::string> due_time =
        convert_due_time(arguments.due_time, arguments.time_format);
    RETURN_IF_ERROR(due_time);
    task["due_at"] = *due_time;
  }
  const auto result = post_json(options, arguments.get_tasks_path(), task);
  RETURN_IF_ERROR(result);
  warn_of_unassignable_tasks(Json::array({*result}));
  print_outcome(options, *result,
                fmt::format("Task {} {} {}.", format_cell(arguments.id),
                            result->at("status") == 201 ? "is" : "already exists, and is",
                            format_cell(result->at("state"))));
  return {};
}

Json select_refusals(const Json& results) {
  Json refusals = Json::array();
  std::copy_if(results.begin(), results.end(), std::back_inserter(refusals),
               [](const Json& result) { return result.at("status") >= 400; });
  return refusals;
}

Result<> report_refusals(const GlobalOptions& options, const Json& refusals) {
  if (refusals.empty()) {
    return {};
  }
  if (!options.is_json) {
    print_table(refusals, {"id", "status", "detail"});
  }
  return Error{fmt::format("{} of the tasks were refused", refusals.size())};
}

Result<> print_results(const GlobalOptions& options, const Json& results) {
  const Json refusals = select_refusals(results);
  const auto new_count = static_cast<std::size_t>(
      std::count_if(results.begin(), results.end(),
                    [](const Json& result) { return result.at("status") == 201; }));
  print_outcome(options, results,
                fmt::format("{} new, {} already submitted, {} refused.", new_count,
                            results.size() - new_count - refusals.size(), refusals.size()));
  warn_of_unassignable_tasks(results);
  return report_refusals(options, refusals);
}

// Returns the first records that fit one request, and at least one.
std::span<const Json> select_page(std::span<const Json> records) {
  std::size_t record_count = 0;
  std::size_t byte_count = 0;
  for (; record_count < std::min(kTaskPageSize, records.size()); ++record_count) {
    byte_count += records[record_count].dump().size() + 1;
    if (record_count > 0 && byte_count > kMaxPageByteCount) {
      break;
    }
  }
  return records.first(record_count);
}

// `collection` is both the last segment of the path and the field of the body. Returns the results.
Result<Json> post_in_pages(const GlobalOptions& options, const TaskArguments& arguments,
                           const std::string& collection, std::span<const Json> records) {
  auto client = ApiClient::create_client(options);
  RETURN_IF_ERROR(client);
  Json results = Json::array();
  for (Progress progress; results.size() < records.size();) {
    const std::size_t offset = results.size();
    progress.update_text(fmt::format("submitted {} of {} {}", offset, records.size(), collection));
    const auto page = select_page(records.subspan(offset));
    const auto response =
        client->post_json(get_site_path(arguments.site) + "/" + collection,
                          {{collection, Json::array_t(page.begin(), page.end())}});
    if (!response) {
      return Error{fmt::format("{}: after the first {} {}: {}; it is safe to submit it again",
                               arguments.file, offset, collection, response.error().message)};
    }
    results.insert(results.end(), response->at("results").begin(), response->at("results").end());
  }
  return results;
}

Result<> submit_task_file(const GlobalOptions& options, const TaskArguments& arguments) {
  const auto tasks = read_task_file(
      arguments.file,
      {.validate_record = [](const nlohmann::json& task) { return validate_task(task.dump()); },
       .time_format = arguments.time_format,
       .refuses_summary_rows = !arguments.accepts_all_rows,
       .unknown_column_hint = ", or a column payload.NAME"});
  RETURN_IF_ERROR(tasks);
  const Result<Json> results = post_in_pages(options, arguments, "tasks", *tasks);
  RETURN_IF_ERROR(results);
  return print_results(options, *results);
}

Result<> run_submit(const GlobalOptions& options, const TaskArguments& arguments) {
  if (arguments.id.empty() && arguments.file.empty()) {
    throw CLI::RequiredError("A task id or --file");
  }
  GlobalOptions submit_options = options;
  if (!std::exchange(submit_options.reason, "").empty()) {
    print_diagnostic("warning: the audit log has no submissions, so --reason is not recorded\n");
  }
  return arguments.file.empty() ? submit_one_task(submit_options, arguments)
                                : submit_task_file(submit_options, arguments);
}

Result<> run_list(const GlobalOptions& options, const TaskArguments& arguments) {
  auto client = ApiClient::create_client(options);
  RETURN_IF_ERROR(client);
  Json tasks = Json::array();
  Json next = arguments.after;
  for (Progress progress; !next.is_null() && tasks.size() < arguments.limit;) {
    progress.update_text(fmt::format("read {} tasks", tasks.size()));
    const auto page = client->get_json(make_target(
        arguments.get_tasks_path(),
        {{"state", arguments.state},
         {"group", arguments.group},
         {"after", next.get<std::string>()},
         {"limit", std::to_string(std::min(kTaskPageSize, arguments.limit - tasks.size()))}}));
    RETURN_IF_ERROR(page);
    tasks.insert(tasks.end(), page->at("tasks").begin(), page->at("tasks").end());
    next = page->at("next");
  }
  print_rows(options, tasks,
             {"id", "state", "priority", "robot", "attempt", "assigned_robot", "updated_at",
              "failure_reason", "doubt_reason", "alarm", "unassignable_reason"});
  if (!next.is_null()) {
    flush_output();
    print_diagnostic("More tasks can follow: raise --limit, or pass --after {}\n",
                     format_cell(next));
  }
  return {};
}

Result<> run_show(const GlobalOptions& options, const TaskArguments& arguments) {
  return print_task(options, get_json(options, arguments.get_task_path()));
}

Result<> run_trace(const GlobalOptions& options, const TaskArguments& arguments) {
  const Result<Json> trace = get_json(options, arguments.get_task_path() + "/trace");
  RETURN_IF_ERROR(trace);
  options.is_json ? print_json(*trace) : print_trace(*trace);
  return {};
}

Result<> run_cancel(const GlobalOptions& options, const TaskArguments& arguments) {
  return print_task(options, post_json(options, arguments.get_task_path() + "/cancel"));
}

// The attempt that a command without --attempt refers to.
Result<Json> find_inspected_attempt(const GlobalOptions& options, const TaskArguments& arguments) {
  const auto task = get_json(options, arguments.get_task_path());
  RETURN_IF_ERROR(task);
  const Json& attempt = task->at("attempt");
  if (attempt == 0) {
    return Error{fmt::format("task id={} has state={}; only a task in doubt can be resolved",
                             arguments.id, format_cell(task->at("state")))};
  }
  // The command can be a repetition of the one that requeued an earlier attempt.
  if (arguments.resolution == "queued" && task->value("requeues", 1) > 0 &&
      task->at("state") != "queued") {
    return Error{fmt::format(
        "task id={0} has state={1} in attempt={2}, and this command may repeat the requeue of an "
        "earlier attempt; if you have inspected attempt {2}, pass --attempt {2}",
        arguments.id, format_cell(task->at("state")), attempt.dump())};
  }
  return attempt;
}

Result<> run_resolve(const GlobalOptions& options, const TaskArguments& arguments) {
  const Result<Json> attempt = arguments.attempt < 0 ? find_inspected_attempt(options, arguments)
                                                     : Result<Json>(Json(arguments.attempt));
  RETURN_IF_ERROR(attempt);
  return print_task(options,
                    post_json(options, arguments.get_task_path() + "/resolve",
                              {{"resolution", arguments.resolution}, {"attempt", *attempt}}));
}

Result<> run_resolve_file(const GlobalOptions& options, const TaskArguments& arguments) {
  const auto resolutions = read_resolution_file(arguments.file, arguments.resolution);
  RETURN_IF_ERROR(resolutions);
  const Result<Json> results = post_in_pages(options, arguments, "resolutions", *resolutions);
  RETURN_IF_ERROR(results);
  const Json refusals = select_refusals(*results);
  print_outcome(
      options, *results,
      fmt::format("{} resolved, {} refused.", results->size() - refusals.size(), refusals.size()));
  return report_refusals(options, refusals);
}

// The attempt that `task retry` without --attempt refers to.
Result<Json> find_failed_attempt(const GlobalOptions& options, const TaskArguments& arguments) {
  const auto task = get_json(options, arguments.get_task_path());
  RETURN_IF_ERROR(task);
  const auto attempt = std::max<std::uint64_t>(task->at("attempt").get<std::uint64_t>(), 1);
  if (task->value("retries", 0) > 0 && task->at("state") != "queued") {
    return Error{fmt::format(
        "task id={0} has state={1} in attempt={2}, and this command may repeat the retry of an "
        "earlier attempt; to retry a failure of attempt {2}, pass --attempt {2}",
        arguments.id, format_cell(task->at("state")), attempt)};
  }
  return Json(attempt);
}

Result<> run_retry(const GlobalOptions& options, const TaskArguments& arguments) {
  const Result<Json> attempt = arguments.attempt < 0 ? find_failed_attempt(options, arguments)
                                                     : Result<Json>(Json(arguments.attempt));
  RETURN_IF_ERROR(attempt);
  return print_task(
      options, post_json(options, arguments.get_task_path() + "/retry", {{"attempt", *attempt}}));
}

Result<> run_set_priority(const GlobalOptions& options, const TaskArguments& arguments) {
  return print_task(options, post_json(options, arguments.get_task_path() + "/priority",
                                       {{"priority", arguments.priority}}));
}

void add_submit_options(CLI::App& command, TaskArguments& arguments) {
  CLI::Option* file = command.add_option("--file", arguments.file,
                                         "Tasks as CSV, JSON Lines or a JSON array; - is stdin");
  command
      .add_flag("--all-rows", arguments.accepts_all_rows,
                "Every CSV row is a task, even if it looks like a footer or a total")
      ->needs(file);
  command.add_option("id", arguments.id, "Unique within the site")->excludes(file);
  command.add_option("--robot", arguments.robot, "The only robot that may run it")
      ->check(CLI::Range(0U, UINT32_MAX))
      ->excludes(file);
  command.add_option("--priority", arguments.priority, "Higher runs first [0]")->excludes(file);
  command.add_option("--payload", arguments.payload, "A JSON value for the policy")->excludes(file);
  command.add_option("--label", arguments.labels, "A label that the robot must have; repeatable")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->excludes(file);
  command.add_option("--group", arguments.group, "Its order or wave")
      ->type_name(kOptionalTextType)
      ->excludes(file);
  command.add_option("--due", arguments.due_time, "Within a priority, earlier runs first")
      ->type_name(kOptionalTextType)
      ->excludes(file);
  command.add_option("--time-zone", arguments.time_format.time_zone,
                     "Of due times without a UTC offset, such as Europe/Berlin");
  command.add_option("--date-format", arguments.time_format.pattern,
                     "Of due times, as for strptime [ISO 8601]");
}

}  // namespace

void add_task_commands(CLI::App& app, const GlobalOptions& options) {
  const SiteCommandGroup<TaskArguments> group(app, options, "task",
                                              "Submit, inspect, cancel and resolve tasks");
  TaskArguments& arguments = group.get_arguments();
  add_submit_options(group.add_command("submit", "Submit one task, or a file of tasks", run_submit),
                     arguments);

  CLI::App& list = group.add_command("list", "List tasks in the order of their ids", run_list);
  list.add_option("--state", arguments.state, "Only tasks in this state, or with an alarm");
  list.add_option("--group", arguments.group, "Only tasks of this group");
  list.add_option("--after", arguments.after, "Start after this id")->type_name(kOptionalTextType);
  list.add_option("--limit", arguments.limit, "At most this many")
      ->check(CLI::Range(1, 10'000'000))
      ->capture_default_str();

  CLI::App& show = group.add_command("show", "Show one task", run_show);
  CLI::App& trace =
      group.add_command("trace", "Show where the time of each attempt went", run_trace);
  CLI::App& cancel = group.add_command("cancel", "Cancel a task that has not started", run_cancel);
  CLI::App& resolve =
      group.add_command("resolve", "Record what became of a task in doubt", run_resolve);
  CLI::App& retry = group.add_command("retry", "Queue a failed task again", run_retry);
  CLI::App& set_priority =
      group.add_command("set-priority", "Change a task's priority", run_set_priority);
  for (CLI::App* command : {&show, &trace, &cancel, &resolve, &retry, &set_priority}) {
    command->add_option("id", arguments.id, "The task's id")->required();
  }
  set_priority.add_option("priority", arguments.priority, "Higher runs first")->required();
  retry
      .add_option("--attempt", arguments.attempt,
                  "The attempt that failed; required for a second retry [the newest]")
      ->check(CLI::Range(std::int64_t{0}, INT64_MAX));
  const CLI::IsMember is_resolution({"picked", "queued", "failed"}, CLI::ignore_case);
  CLI::App& resolve_file = group.add_command(
      "resolve-file", "Record what became of many tasks in doubt", run_resolve_file);
  resolve_file
      .add_option("file", arguments.file, "CSV or JSON with id, attempt and resolution; - is stdin")
      ->required();
  resolve_file.add_option("--resolution", arguments.resolution, "For the tasks that have none")
      ->transform(is_resolution);
  resolve.add_option("resolution", arguments.resolution, "What you found")
      ->transform(is_resolution)
      ->required();
  resolve
      .add_option("--attempt", arguments.attempt,
                  "The attempt that you inspected; required for a second requeue [the newest]")
      ->check(CLI::Range(std::int64_t{0}, INT64_MAX));
}

}  // namespace fleetbrain
