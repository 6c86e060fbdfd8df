#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "sim/checker/run_context.h"
#include "sim/checker/totals.h"

namespace fleetbrain::sim {

struct TaskEvents {
  std::vector<SubmitEvent> submits;
  std::vector<TaskReadEvent> reads;
  std::vector<PickEvent> steps;
  std::vector<FeedEntry> feed_entries;  // One for each position at which the task was seen.
  Duration feed_time = kEndOfTime;      // Of the first reply that listed the task.
  bool is_in_final_feed = false;
};

// The recorded events of one site.
struct SiteEvents {
  std::map<std::string, TaskEvents> tasks;
  std::vector<FeedPageEvent> feed_pages;
};

// Checks that the feed is gapless and stable, and fills in the tasks' feed fields. Returns whether
// the final read is complete.
bool check_feed(const RunContext& context, std::uint32_t site, SiteEvents& events, Totals& totals);

// Checks P3 and the task part of P5, and computes the task and pick figures.
void check_site(const RunContext& context, std::uint32_t site, SiteEvents& events, Totals& totals);

}  // namespace fleetbrain::sim
