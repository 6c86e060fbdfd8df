#include "sim/world/ledger_reader.h"

#include <fmt/core.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "sim/world/task_submitter.h"
#include "support/common/text.h"
#include "support/http/url.h"

namespace fleetbrain::sim {
namespace {

constexpr Duration kPollInterval = 200ms;
constexpr Duration kFinalReadTimeout = 20s;
constexpr std::size_t kMaxTracedTaskCount = 100;
// The only cursor that continues after the purged picks.
constexpr const char* kFeedStart = "0";

// Converts a cursor of the API to a FeedEntry::position.
std::uint64_t parse_position(std::string_view cursor) {
  const auto generation = parse_integer<std::uint64_t>(take_token(cursor, '-')).value_or(0);
  return (generation << kFeedSequenceBits) +
         parse_integer<std::uint64_t>(take_token(cursor, '.')).value_or(0);
}

// Returns the cursor that the ledger names if it cannot tell which picks a cursor of a discarded
// generation has passed, and otherwise an empty string.
std::string find_reread_cursor(const ApiReply& reply) {
  constexpr std::string_view kPrefix = "read again from after=";
  const std::string detail = reply.status == 400 ? reply.body.value("detail", "") : "";
  const std::size_t index = detail.find(kPrefix);
  if (index == std::string::npos) {
    return {};
  }
  std::string_view text = std::string_view(detail).substr(index + kPrefix.size());
  return std::string(take_token(text, ','));
}

}  // namespace

TaskState parse_task_state(const nlohmann::json& task) {
  static const std::map<std::string, TaskState> states = {
      {"queued", TaskState::kQueued},      {"assigned", TaskState::kAssigned},
      {"started", TaskState::kStarted},    {"picked", TaskState::kPicked},
      {"failed", TaskState::kFailed},      {"in_doubt", TaskState::kInDoubt},
      {"cancelled", TaskState::kCancelled}};
  return states.at(task.at("state").get<std::string>());
}

std::uint64_t get_closing_attempt(const nlohmann::json& task) {
  for (const nlohmann::json& record : task.at("attempts")) {
    if (record.at("outcome") == "picked") {
      return record.at("attempt");
    }
  }
  return task.at("attempt");
}

LedgerReader::LedgerReader(const Scenario& scenario, std::uint32_t site, Random random,
                           ApiCaller& caller, HistoryWriter& history)
    : site_(site),
      site_name_(scenario.sites[site].name),
      id_prefix_(get_task_id_prefix(scenario.tasks)),
      random_(random),
      caller_(caller),
      history_(history),
      polled_feed_{fmt::format("0-{}", scenario.tasks.preloaded_picks),
                   scenario.tasks.preloaded_picks},
      final_feed_(scenario.virtual_time.retention_days > 0 ? FeedCursor{kFeedStart} : polled_feed_),
      last_listed_task_id_(id_prefix_),
      follows_events_(scenario.tasks.follows_events),
      records_alarms_(scenario.virtual_time.retention_days > 0),
      has_resets_(std::ranges::any_of(scenario.faults, [](const Fault& fault) {
        return fault.kind == FaultKind::kLedgerRestore || fault.kind == FaultKind::kForcedRecovery;
      })) {
  std::uint32_t robot_index = 0;
  for (const RobotLocation& location : list_robots(scenario)) {
    if (scenario.tasks.checks_traces && location.site == site) {
      robot_indices_.push_back(robot_index);
    }
    ++robot_index;
  }
}

void LedgerReader::start_polling(Duration now) {
  next_poll_time_ = now;
  next_sample_time_ = now;
  next_event_poll_time_ = follows_events_ ? now : Duration::max();
}

void LedgerReader::start_final_read(Duration now) {
  stage_ = Stage::kListingTasks;
  next_final_page_time_ = now;
  last_progress_time_ = now;
}

void LedgerReader::handle_timeout(Duration now) {
  if (stage_ == Stage::kPolling && next_poll_time_ <= now) {
    poll_feed(now);
  }
  if (stage_ == Stage::kPolling && next_sample_time_ <= now) {
    sample_task(now);
  }
  if (stage_ == Stage::kPolling && next_event_poll_time_ <= now) {
    poll_events(now);
  }
  if (next_final_page_time_ <= now) {
    request_final_page(now);
  }
}

Duration LedgerReader::get_next_deadline() const {
  return stage_ == Stage::kPolling
             ? std::min({next_poll_time_, next_sample_time_, next_event_poll_time_})
             : next_final_page_time_;
}

void LedgerReader::poll_feed(Duration now) {
  next_poll_time_ = Duration::max();
  const std::string path = "/picks?limit=10000&wait=1&after=" + polled_feed_.text;
  caller_.call_api(now, path, {}, [this](const ApiReply& reply) {
    if (reply.status == 200) {
      record_feed_page(reply, polled_feed_, /*is_final=*/false);
    } else if (const std::string cursor = find_reread_cursor(reply); !cursor.empty()) {
      polled_feed_ = {cursor};
      is_rereading_feed_ = true;
    }
    next_poll_time_ = reply.request_time + kPollInterval;
  });
}

void LedgerReader::poll_events(Duration now) {
  next_event_poll_time_ = Duration::max();
  // Short pages end between any two events.
  const std::string path =
      fmt::format("/events?limit={}&wait=1&after={}", 1 << random_.draw_index(12), event_cursor_);
  caller_.call_api(now, path, {}, [this](const ApiReply& reply) {
    if (reply.status == 200 && stage_ == Stage::kPolling) {
      record_event_page(reply);
    } else if (const std::string cursor = find_reread_cursor(reply);
               !cursor.empty() && stage_ == Stage::kPolling) {
      event_cursor_ = cursor;
    }
    next_event_poll_time_ = reply.request_time + kPollInterval;
  });
}

void LedgerReader::sample_task(Duration now) {
  next_sample_time_ = now + kPollInterval;
  if (task_count_ == 0) {
    return;
  }
  // The newest tasks change most, so a stale read shows there.
  const double age_fraction = std::pow(random_.draw_fraction(), 3);
  const auto age = static_cast<std::size_t>(age_fraction * static_cast<double>(task_count_));
  const std::string task_id = format_task_id(id_prefix_, task_count_ - 1 - age);
  caller_.call_api(now, "/tasks/" + task_id, {}, [this, task_id](const ApiReply& reply) {
    if (reply.status == 200 || reply.status == 404) {
      record_task(reply, task_id,
                  reply.status == 200 ? parse_task_state(reply.body) : TaskState::kMissing,
                  /*is_final=*/false);
    }
  });
}

void LedgerReader::request_final_page(Duration now) {
  next_final_page_time_ = Duration::max();
  const std::string path =
      stage_ == Stage::kListingTasks
          ? "/tasks?limit=1000&after=" + encode_url_component(last_listed_task_id_)
      : stage_ == Stage::kReadingTraces ? "/tasks/" + traced_task_ids_.back() + "/trace"
      : stage_ == Stage::kListingPicks  ? "/picks?limit=10000&after=" + final_feed_.text
                                        : "/events?limit=10000&after=" + event_cursor_;
  caller_.call_api(now, path, {}, [this](const ApiReply& reply) { handle_final_page(reply); });
}

void LedgerReader::handle_final_page(const ApiReply& reply) {
  const Duration now = reply.get_time();
  // The task can have been purged meanwhile.
  if (stage_ == Stage::kReadingTraces && (reply.status == 200 || reply.status == 404)) {
    last_progress_time_ = now;
    record_trace(reply);
  } else if (reply.status == 200) {
    last_progress_time_ = now;
    if (stage_ == Stage::kListingTasks) {
      record_task_page(reply);
    } else if (stage_ == Stage::kListingEvents) {
      stage_ = record_event_page(reply) == 0 ? Stage::kFinished : stage_;
    } else if (record_feed_page(reply, final_feed_, /*is_final=*/true) == 0) {
      stage_ = follows_events_ ? Stage::kListingEvents : Stage::kFinished;
    }
  } else if (stage_ == Stage::kListingEvents && reply.status == 400 &&
             reply.body.value("detail", "").find("purged") != std::string::npos) {
    stage_ = Stage::kFinished;  // A purge has overtaken the consumer.
  } else if (const std::string cursor = find_reread_cursor(reply);
             stage_ == Stage::kListingEvents && !cursor.empty() && cursor != event_cursor_) {
    event_cursor_ = cursor;
  } else if (now - last_progress_time_ > kFinalReadTimeout) {
    history_.record_event(RunErrorEvent{
        now, fmt::format("the final read of site={} failed for {} s; last HTTP status={}",
                         site_name_, to_seconds(kFinalReadTimeout), reply.status)});
    stage_ = Stage::kFinished;
    traced_task_ids_.clear();
  }
  if (stage_ >= Stage::kReadingTraces) {
    stage_ = traced_task_ids_.empty() ? Stage::kFinished : Stage::kReadingTraces;
  }
  if (stage_ != Stage::kFinished) {
    next_final_page_time_ = reply.status == 200 ? now : now + kPollInterval;
  }
}

void LedgerReader::record_task_page(const ApiReply& reply) {
  for (const nlohmann::json& task : reply.body.at("tasks")) {
    const auto task_id = task.at("id").get<std::string>();
    if (task_id.starts_with(id_prefix_)) {
      listed_task_ids_.insert(task_id);
      if (!robot_indices_.empty() && !task.at("attempts").empty() &&
          traced_task_ids_.size() < kMaxTracedTaskCount) {
        traced_task_ids_.push_back(task_id);
      }
      record_task(reply, task_id, parse_task_state(task), /*is_final=*/true);
      if (records_alarms_ && !task.at("alarm").is_null()) {
        history_.record_event(AlarmEvent{reply.request_time, site_, task_id, task.at("alarm")});
      }
      if (records_alarms_ && parse_task_state(task) == TaskState::kPicked) {
        history_.record_event(
            FinalPickEvent{reply.request_time, site_, task_id, get_closing_attempt(task)});
      }
    }
  }
  const nlohmann::json& next = reply.body.at("next");
  last_listed_task_id_ = next.is_null() ? "" : next.get<std::string>();
  if (last_listed_task_id_.starts_with(id_prefix_)) {
    return;
  }
  for (std::size_t task_index = 0; task_index < task_count_; ++task_index) {
    if (std::string task_id = format_task_id(id_prefix_, task_index);
        !listed_task_ids_.contains(task_id)) {
      record_task(reply, std::move(task_id), TaskState::kMissing, /*is_final=*/true);
    }
  }
  stage_ = Stage::kListingPicks;
}

std::size_t LedgerReader::record_feed_page(const ApiReply& reply, FeedCursor& cursor,
                                           bool is_final) {
  FeedPageEvent page{reply.request_time, site_, reply.latency, cursor.position, {}, is_final};
  for (const nlohmann::json& pick : reply.body.at("picks")) {
    const nlohmann::json& robot = pick.at("robot");
    page.entries.push_back({parse_position(pick.at("cursor").get<std::string>()),
                            pick.at("task_id").get<std::string>(),
                            pick.at("attempt").get<std::uint64_t>(),
                            robot.is_null() ? UINT32_MAX : robot.get<std::uint32_t>()});
  }
  const bool is_start = cursor.text == kFeedStart;
  cursor.text = reply.body.at("next").get<std::string>();
  cursor.position = parse_position(cursor.text);
  if (is_start) {
    page.after_position = page.entries.empty() ? cursor.position : page.entries[0].position - 1;
  }
  const std::size_t pick_count = page.entries.size();
  if (is_final || pick_count == 0) {
    history_.record_event(page);
  } else {
    record_processed_picks(std::move(page), reply.body.at("picks"));
  }
  return pick_count;
}

void LedgerReader::record_processed_picks(FeedPageEvent page, const nlohmann::json& picks) {
  const auto record_entries = [&] {
    if (!page.entries.empty()) {
      history_.record_event(page);
      page.entries.clear();
    }
  };
  auto pick = picks.begin();
  for (FeedEntry& entry : std::exchange(page.entries, {})) {
    const bool may_be_repeat = (pick++)->contains("possible_repeat") || is_rereading_feed_;
    if (has_resets_ && !processed_task_ids_.insert(entry.task_id).second && may_be_repeat) {
      record_entries();
      page.after_position = entry.position;
      continue;
    }
    page.entries.push_back(std::move(entry));
  }
  record_entries();
}

std::size_t LedgerReader::record_event_page(const ApiReply& reply) {
  EventPageEvent page{reply.request_time, site_};
  for (const nlohmann::json& event : reply.body.at("events")) {
    const nlohmann::json& task_id = event.at("task_id");
    page.entries.push_back({event.at("sequence").get<std::uint64_t>(),
                            event.at("type").get<std::string>(),
                            task_id.is_null() ? "" : task_id.get<std::string>()});
  }
  page.is_final = stage_ == Stage::kListingEvents && page.entries.empty();
  event_cursor_ = reply.body.at("next").get<std::string>();
  history_.record_event(page);
  return page.entries.size();
}

void LedgerReader::record_trace(const ApiReply& reply) {
  for (const nlohmann::json& attempt :
       reply.status == 200 ? reply.body.at("attempts") : nlohmann::json::array()) {
    if (attempt.at("robot").is_null()) {
      continue;
    }
    const nlohmann::json& timings = attempt.at("timings");
    TraceReadEvent event{reply.request_time,
                         robot_indices_.at(attempt.at("robot").get<std::size_t>()),
                         traced_task_ids_.back(),
                         attempt.at("attempt").get<std::uint64_t>(),
                         attempt.at("outcome") == "picked",
                         attempt.at("owners").get<std::vector<std::uint32_t>>(),
                         !timings.is_null()};
    if (event.has_timings) {
      event.duration = 1ms * timings.at("duration_ms").get<std::int64_t>();
      event.fallback = 1ms * timings.at("fallback_ms").get<std::int64_t>();
      event.chunk_count = timings.at("chunks").get<std::uint32_t>();
    }
    history_.record_event(event);
  }
  traced_task_ids_.pop_back();
}

void LedgerReader::record_task(const ApiReply& reply, std::string task_id, TaskState state,
                               bool is_final) {
  history_.record_event(
      TaskReadEvent{reply.request_time, site_, reply.latency, std::move(task_id), state, is_final});
}

}  // namespace fleetbrain::sim
