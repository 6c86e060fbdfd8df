#include <fmt/format.h>

#include <set>

#include "sim/checker/site_check.h"

namespace fleetbrain::sim {
namespace {

std::uint64_t get_sequence(std::uint64_t position) {
  return position % (std::uint64_t{1} << kFeedSequenceBits);
}

class FeedCheck {
 public:
  FeedCheck(const RunContext& context, std::uint32_t site, Totals& totals)
      : context_(context),
        site_(site),
        totals_(totals),
        final_position_(context.scenario->tasks.preloaded_picks) {}

  // Requires pages in the order of their requests.
  void add_page(const FeedPageEvent& page) {
    std::uint64_t position = page.after_position;
    for (const FeedEntry& entry : page.entries) {
      if (entry.position != position + 1) {
        report_violation(page.time, entry,
                         fmt::format("feed position {} follows {}", entry.position, position));
      }
      position = entry.position;
      add_entry(page, entry);
    }
    if (page.entries.empty()) {
      const auto next = positions_.upper_bound(position);
      if (next != positions_.end() &&
          next->first >> kFeedSequenceBits == position >> kFeedSequenceBits &&
          next->second.first_read.end < page.time) {
        report_violation(
            page.time, *next->second.entry,
            fmt::format("feed position {} was returned earlier and is now missing", next->first));
      }
    }
    if (!page.is_final) {
      consumer_position_ = position;
    } else if (get_sequence(page.after_position) <= final_position_) {
      final_position_ = std::max(final_position_, get_sequence(position));
      is_complete_ |= page.entries.empty();
    }
  }

  // The consumer keeps its cursor across generations.
  void check_consumer() {
    for (const auto& [number, position] : positions_) {
      if (position.is_final && number >> kFeedSequenceBits > 0 && number <= consumer_position_ &&
          !consumed_task_ids_.contains(position.entry->task_id)) {
        report_violation(position.first_read.start, *position.entry,
                         fmt::format("the consumer's cursor skipped feed position {}", number));
      }
    }
  }

  void attach_entries(std::map<std::string, TaskEvents>& tasks) const {
    for (const auto& [number, position] : positions_) {
      if (get_sequence(number) > context_.scenario->tasks.preloaded_picks) {
        TaskEvents& task = tasks[position.entry->task_id];
        task.feed_records.push_back({*position.entry, position.first_read});
        task.is_in_final_feed |= position.is_final;
      }
    }
  }

  [[nodiscard]] bool is_complete() const { return is_complete_; }

 private:
  struct Position {
    const FeedEntry* entry = nullptr;
    Interval first_read{kEndOfTime, kEndOfTime};
    bool is_final = false;
  };

  void add_entry(const FeedPageEvent& page, const FeedEntry& entry) {
    Position& position = positions_[entry.position];
    if (position.entry != nullptr && *position.entry != entry) {
      report_violation(page.time, *position.entry,
                       fmt::format("feed position {} changed to task '{}', attempt {}",
                                   entry.position, entry.task_id, entry.attempt));
    }
    if (!page.is_final) {
      consumed_task_ids_.insert(entry.task_id);
    }
    position = {&entry,
                std::ranges::min(position.first_read, get_interval(page), {}, &Interval::end),
                position.is_final || page.is_final};
  }

  void report_violation(Duration time, const FeedEntry& entry, std::string message) {
    totals_.add_violation({.time = time,
                           .promise = "P3",
                           .task = qualify_name(*context_.scenario, site_, entry.task_id),
                           .message = std::move(message)});
  }

  const RunContext& context_;
  std::uint32_t site_;
  Totals& totals_;
  std::map<std::uint64_t, Position> positions_;
  std::uint64_t final_position_;  // The final read has covered the feed up to here.
  std::uint64_t consumer_position_ = 0;
  std::set<std::string_view> consumed_task_ids_;
  bool is_complete_ = false;
};

}  // namespace

bool check_feed(const RunContext& context, std::uint32_t site, SiteEvents& events, Totals& totals) {
  std::ranges::stable_sort(events.feed_pages, {}, &FeedPageEvent::time);
  FeedCheck check(context, site, totals);
  for (const FeedPageEvent& page : events.feed_pages) {
    check.add_page(page);
  }
  check.check_consumer();
  check.attach_entries(events.tasks);
  return check.is_complete();
}

}  // namespace fleetbrain::sim
