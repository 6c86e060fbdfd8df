#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "sim/checker/run_context.h"
#include "sim/checker/totals.h"

namespace fleetbrain::sim {

// One position of the feed.
struct FeedRecord {
  FeedEntry entry;
  Interval first_read;  // From the request to the reply, of the first reply that listed it.
  bool is_final = false;
  bool is_consumed = false;  // A read other than the final one returned it.
};

struct TaskEvents {
  std::vector<SubmitEvent> submits;
  std::vector<TaskReadEvent> reads;
  std::vector<ResolveEvent> resolves;
  std::vector<PickEvent> steps;
  std::vector<FeedRecord> feed_records;  // In the order of their positions.
  bool is_in_final_feed = false;
  std::vector<PurgeEvent> purges;
  // The remaining fields are set by resolve_purged_tasks.
  bool may_precede_feed = false;   // Its pick can be one of those before the final feed's start.
  bool is_state_inferred = false;  // The final read did not show this task.
};

// The recorded events of one site.
struct SiteEvents {
  std::map<std::string, TaskEvents> tasks;
  std::vector<FeedPageEvent> feed_pages;
  std::vector<LedgerResetEvent> resets;
  std::vector<ResumeEvent> resumes;
  std::vector<EventPageEvent> event_pages;
};

// From the request to the reply.
Interval get_interval(const auto& http_event) {
  return {http_event.time, http_event.time + http_event.latency};
}

// Whether the ledger must still hold, at `time`, what it confirmed within `confirmation`.
bool is_retained(const std::vector<LedgerResetEvent>& resets, const Interval& confirmation,
                 Duration time);

// Whether a fault can have restarted the robot, or started a copy of it, within `interval`.
bool has_restarted(const RunContext& context, std::uint32_t site, std::uint32_t robot_id,
                   const Interval& interval);

std::uint64_t get_feed_sequence(std::uint64_t position);

// The position after which the final read of the feed began.
std::uint64_t find_final_feed_start(const SiteEvents& events);

// Checks that the feed is gapless and stable and that a consumer skips no pick, and
// fills in the tasks' feed fields. Returns whether the final read is complete.
bool check_feed(const RunContext& context, std::uint32_t site, SiteEvents& events, Totals& totals);

// With tasks.follows_events: checks that the event feed is gapless, and agrees with the tasks'
// final states and the operator's retries.
void check_event_feed(const RunContext& context, std::uint32_t site, SiteEvents& events,
                      Totals& totals);

// The zone of the robots that may run the task.
std::optional<std::string> find_required_zone(const Scenario& scenario, const TaskEvents& task);

// The attempts after which a retry may have taken effect.
std::set<std::uint64_t> list_retried_attempts(const TaskEvents& task);

// `description` completes the sentence "in attempt=N the robot ...".
Violation make_step_violation(const Scenario& scenario, const char* promise, const PickEvent& event,
                              std::string_view description);

// Checks P3 and the task part of P5, and computes the task and pick figures.
void check_site(const RunContext& context, std::uint32_t site, SiteEvents& events, Totals& totals);

}  // namespace fleetbrain::sim
