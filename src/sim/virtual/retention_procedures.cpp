#include "sim/virtual/retention_procedures.h"

#include <fmt/core.h>

#include <algorithm>
#include <ranges>

#include "ledger/state/task_retention.h"
#include "sim/world/ledger_reader.h"
#include "support/http/url.h"

namespace fleetbrain::sim {

Procedure RetentionProcedures::plan_archive(Duration offset) {
  // Lets the consumers of the feeds read what closed just before the clocks advanced.
  constexpr Duration kConsumerDelay = 500ms;
  requests_ = {list_expired_tasks()};
  return {[this, offset] { return offset == 0s || try_advance_clocks(offset); },
          context_.wait_for(kConsumerDelay), [this] { return advance_procedure(requests_); }};
}

Procedure RetentionProcedures::plan_id_reuse(std::uint32_t count) {
  return {[this, count]() mutable {
    const Duration now = context_.get_time();
    for (; count > 0 && !purged_picks_.empty(); --count) {
      const auto index =
          static_cast<std::ptrdiff_t>(context_.random.draw_index(purged_picks_.size()));
      const PurgeEvent purge =
          purged_picks_.extract(std::next(purged_picks_.begin(), index)).mapped();
      context_.ledger.get_context().write_trace(
          now, fmt::format("client site={} submits the purged task={}", site_, purge.task_id));
      context_.history.record_event(
          IdReuseEvent{now, site_, purge.task_id, purge.time, purge.attempt});
      context_.warehouse.reuse_task_id(now, site_, purge.task_id);
    }
    return true;
  }};
}

bool RetentionProcedures::try_advance_clocks(Duration offset) {
  if (!context_.warehouse.are_submissions_settled(context_.get_time())) {
    return false;
  }
  context_.clock_advances[context_.get_time()] += offset;
  for (std::uint32_t machine = 0; machine < context_.brains.get_shards().size(); ++machine) {
    context_.ledger.step_wall_clock(machine, offset);
  }
  return true;
}

Duration RetentionProcedures::get_expiry_time() const {
  Duration remaining_age = std::chrono::days(context_.scenario.virtual_time.retention_days);
  Duration time = context_.get_time();
  for (const auto& [advance_time, offset] : std::views::reverse(context_.clock_advances)) {
    if (time - advance_time >= remaining_age) {
      break;
    }
    remaining_age = std::max<Duration>(remaining_age - (time - advance_time) - offset, 0s);
    time = advance_time;
  }
  return time - remaining_age;
}

ProcedureStep RetentionProcedures::list_expired_tasks() {
  const auto after_id = std::make_shared<std::string>();
  const auto make_request = [this, after_id] {
    WallTime now = kStartOfRun + context_.get_time();
    for (const auto& [time, offset] : context_.clock_advances) {
      now += offset;
    }
    return OperatorRequest{fmt::format("/expired-tasks?after={}&now={}",
                                       encode_url_component(*after_id), to_unix_seconds(now))};
  };
  return context_.repeat_request(site_, make_request,
                                 [this, after_id](const HttpResponse& response) {
                                   if (response.status != 200) {
                                     return response.status == 409;
                                   }
                                   const nlohmann::json page = nlohmann::json::parse(response.body);
                                   std::vector<PurgeEvent> tasks;
                                   for (const nlohmann::json& task : page.at("tasks")) {
                                     tasks.push_back({.site = site_,
                                                      .task_id = task.at("id"),
                                                      .attempt = get_closing_attempt(task),
                                                      .state = parse_task_state(task),
                                                      .expiry_time = get_expiry_time()});
                                     if (tasks.size() == kMaxPurgeSize) {
                                       requests_.push_back(purge_tasks(std::exchange(tasks, {})));
                                     }
                                   }
                                   if (!tasks.empty()) {
                                     requests_.push_back(purge_tasks(std::move(tasks)));
                                   }
                                   *after_id = page.at("next").is_null() ? "" : page.at("next");
                                   return after_id->empty();
                                 });
}

ProcedureStep RetentionProcedures::purge_tasks(std::vector<PurgeEvent> tasks) {
  const auto request_time = std::make_shared<Duration>();
  nlohmann::json ids = nlohmann::json::array();
  for (const PurgeEvent& task : tasks) {
    ids.push_back(task.task_id);
  }
  const auto make_request = [this, request_time, ids] {
    *request_time = context_.get_time();
    return OperatorRequest{"/expired-tasks/purge", {{"ids", ids}}};
  };
  return context_.repeat_request(
      site_, make_request,
      [this, request_time, tasks = std::move(tasks)](const HttpResponse& response) mutable {
        if (response.status / 100 == 4) {
          return response.status != 429;
        }
        for (PurgeEvent& task : tasks) {
          task.time = *request_time;
          task.latency = context_.get_time() - task.time;
          context_.history.record_event(task);
          if (task.state == TaskState::kPicked) {
            purged_picks_[task.task_id] = task;
          }
        }
        return response.status == 200;
      });
}

}  // namespace fleetbrain::sim
