#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <unordered_set>
#include <vector>

#include "sim/history/history.h"
#include "sim/scenario/scenario.h"
#include "sim/world/api_caller.h"

namespace fleetbrain::sim {

// `task` is as the API returns it.
TaskState parse_task_state(const nlohmann::json& task);
// A recovery raises a task's `attempt`, so only its history has that of the pick.
std::uint64_t get_closing_attempt(const nlohmann::json& task);

// Reads one site's ledger, and records each TaskReadEvent and FeedPageEvent. During the run it
// follows the feeds and samples tasks; at the end it lists all tasks and then all picks.
class LedgerReader {
 public:
  LedgerReader(const Scenario& scenario, std::uint32_t site, Random random, ApiCaller& caller,
               HistoryWriter& history);

  void start_polling(Duration now);
  // Tasks 0 to `task_count` - 1 have been handed to the submitter.
  void set_task_count(std::size_t task_count) { task_count_ = task_count; }
  // Ends the polling. If the ledger stops answering, the read ends with a RunErrorEvent.
  void start_final_read(Duration now);
  void handle_timeout(Duration now);
  [[nodiscard]] Duration get_next_deadline() const;

  [[nodiscard]] bool is_finished() const { return stage_ == Stage::kFinished; }

 private:
  enum class Stage : std::uint8_t {
    kPolling,
    kListingTasks,
    kListingPicks,
    kListingEvents,
    kReadingTraces,
    kFinished
  };
  struct FeedCursor {
    std::string text;
    std::uint64_t position = 0;
  };

  void poll_feed(Duration now);
  void poll_events(Duration now);
  void sample_task(Duration now);
  void request_final_page(Duration now);
  void handle_final_page(const ApiReply& reply);
  void record_task_page(const ApiReply& reply);
  // Advances `cursor`, and returns the number of picks on the page.
  std::size_t record_feed_page(const ApiReply& reply, FeedCursor& cursor, bool is_final);
  // Records each run of the entries that the consumer does not skip as a page. `picks` is their
  // JSON.
  void record_processed_picks(FeedPageEvent page, const nlohmann::json& picks);
  // Advances event_cursor_, and returns the number of events on the page.
  std::size_t record_event_page(const ApiReply& reply);
  void record_trace(const ApiReply& reply);
  void record_task(const ApiReply& reply, std::string task_id, TaskState state, bool is_final);

  std::uint32_t site_;
  std::string site_name_;
  std::string id_prefix_;
  Random random_;
  ApiCaller& caller_;
  HistoryWriter& history_;
  Stage stage_ = Stage::kPolling;
  std::size_t task_count_ = 0;
  FeedCursor polled_feed_;
  FeedCursor final_feed_;
  std::string last_listed_task_id_;
  bool follows_events_;
  std::vector<std::uint32_t> robot_indices_;  // By robot id. Empty unless traces are checked.
  std::vector<std::string> traced_task_ids_;  // Those that are still to be read.
  bool records_alarms_;
  bool has_resets_;
  std::unordered_set<std::string> processed_task_ids_;
  bool is_rereading_feed_ = false;  // The ledger has refused a cursor.
  std::string event_cursor_ = polled_feed_.text;
  Duration next_event_poll_time_ = Duration::max();
  std::unordered_set<std::string> listed_task_ids_;
  Duration next_poll_time_ = Duration::max();
  Duration next_sample_time_ = Duration::max();
  Duration next_final_page_time_ = Duration::max();
  Duration last_progress_time_{};
};

}  // namespace fleetbrain::sim
