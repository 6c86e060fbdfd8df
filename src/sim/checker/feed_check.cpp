#include <fmt/format.h>

#include <set>

#include "sim/checker/site_check.h"

namespace fleetbrain::sim {
namespace {

class FeedCheck {
 public:
  FeedCheck(const RunContext& context, std::uint32_t site, const SiteEvents& events, Totals& totals)
      : context_(context),
        site_(site),
        resets_(events.resets),
        totals_(totals),
        final_position_(context.scenario->virtual_time.retention_days > 0
                            ? find_final_feed_start(events)
                            : context.scenario->tasks.preloaded_picks) {}

  // Requires pages in the order of their requests.
  void add_page(const FeedPageEvent& page) {
    const auto reset_count = std::ranges::count_if(
        resets_, [&](const auto& reset) { return reset.time <= get_interval(page).end; });
    std::uint64_t position = page.after_position;
    for (const FeedEntry& entry : page.entries) {
      // A cursor that a reset has erased continues with the first pick of a later generation.
      const bool is_rewound = position == page.after_position && !resets_.empty() &&
                              get_feed_sequence(entry.position) <= get_feed_sequence(position);
      // The consumer is not sent a pick that it read before a reset. check_consumer judges the gap.
      const bool may_skip =
          !page.is_final &&
          (entry.position != get_feed_sequence(entry.position) || reinstates_picks(page));
      // A second reset can bring back the picks of an earlier generation.
      const bool is_reinstated =
          position == page.after_position && reset_count > 1 && !page.is_final &&
          entry.position >> kFeedSequenceBits < position >> kFeedSequenceBits &&
          !consumed_task_ids_.contains(entry.task_id);
      if (!is_reinstated && (entry.position <= position || (get_feed_sequence(entry.position) !=
                                                                get_feed_sequence(position) + 1 &&
                                                            !is_rewound && !may_skip))) {
        report_violation(page.time, entry,
                         fmt::format("feed position {} follows {}", entry.position, position));
      }
      position = entry.position;
      add_entry(page, entry);
    }
    if (page.entries.empty()) {
      check_end_of_feed(page);
    }
    if (!page.is_final) {
      // The purged picks of a later history can refuse the consumer's cursor for good.
      const bool may_be_refused =
          context_.scenario->virtual_time.retention_days > 0 &&
          std::ranges::any_of(resets_, [&](const auto& reset) { return reset.time > page.time; });
      consumer_position_ = may_be_refused ? 0 : position;
    } else if (page.after_position <= final_position_) {
      final_position_ = std::max(final_position_, position);
      is_complete_ |= page.entries.empty();
    }
  }

  // The consumer keeps its cursor across generations.
  void check_consumer() {
    for (const auto& [position, record] : records_) {
      if (record.is_final && (position != get_feed_sequence(position) || !resets_.empty()) &&
          position <= consumer_position_ && !consumed_task_ids_.contains(record.entry.task_id)) {
        report_violation(record.first_read.start, record.entry,
                         fmt::format("the consumer's cursor skipped feed position {}", position));
      }
    }
  }

  void attach_records(std::map<std::string, TaskEvents>& tasks) const {
    for (const auto& [position, record] : records_) {
      if (get_feed_sequence(position) > context_.scenario->tasks.preloaded_picks) {
        TaskEvents& task = tasks[record.entry.task_id];
        task.feed_records.push_back(record);
        task.is_in_final_feed |= record.is_final;
      }
    }
  }

  [[nodiscard]] bool is_complete() const { return is_complete_; }

 private:
  // Whether a reinstatement can have brought back picks that the consumer has read.
  [[nodiscard]] bool reinstates_picks(const FeedPageEvent& page) const {
    return std::ranges::any_of(context_.faults, [&](const AppliedFault& applied) {
      return applied.fault->kind == FaultKind::kLedgerReinstate && applied.fault->site == site_ &&
             applied.interval.start <= get_interval(page).end;
    });
  }

  void add_entry(const FeedPageEvent& page, const FeedEntry& entry) {
    FeedRecord& record =
        records_.try_emplace(entry.position, FeedRecord{entry, get_interval(page)}).first->second;
    if (record.entry != entry) {
      report_violation(page.time, record.entry,
                       fmt::format("feed position {} changed to task '{}', attempt {}",
                                   entry.position, entry.task_id, entry.attempt));
    }
    if (!page.is_final) {
      consumed_task_ids_.insert(entry.task_id);
    }
    record = {entry, std::ranges::min(record.first_read, get_interval(page), {}, &Interval::end),
              record.is_final || page.is_final, record.is_consumed || !page.is_final};
  }

  void check_end_of_feed(const FeedPageEvent& page) {
    const auto missing = std::find_if(
        records_.upper_bound(page.after_position), records_.end(), [&](const auto& item) {
          const Interval& first_read = item.second.first_read;
          const bool may_skip = !page.is_final && item.first != get_feed_sequence(item.first) &&
                                consumed_task_ids_.contains(item.second.entry.task_id);
          return !may_skip && first_read.end < page.time &&
                 is_retained(resets_, first_read, get_interval(page).end);
        });
    if (missing != records_.end()) {
      report_violation(
          page.time, missing->second.entry,
          fmt::format("feed position {} was returned earlier and is now missing", missing->first));
    }
  }

  void report_violation(Duration time, const FeedEntry& entry, std::string message) {
    totals_.add_violation({.time = time,
                           .promise = "P3",
                           .task = qualify_name(*context_.scenario, site_, entry.task_id),
                           .message = std::move(message)});
  }

  const RunContext& context_;
  std::uint32_t site_;
  const std::vector<LedgerResetEvent>& resets_;
  Totals& totals_;
  std::map<std::uint64_t, FeedRecord> records_;  // By position.
  std::uint64_t final_position_;                 // The final read has covered the feed up to here.
  std::uint64_t consumer_position_ = 0;
  std::set<std::string_view> consumed_task_ids_;
  bool is_complete_ = false;
};

}  // namespace

std::uint64_t get_feed_sequence(std::uint64_t position) {
  return position % (std::uint64_t{1} << kFeedSequenceBits);
}

std::uint64_t find_final_feed_start(const SiteEvents& events) {
  const auto page = std::ranges::find_if(events.feed_pages, &FeedPageEvent::is_final);
  return page == events.feed_pages.end() ? 0 : page->after_position;
}

bool check_feed(const RunContext& context, std::uint32_t site, SiteEvents& events, Totals& totals) {
  std::ranges::stable_sort(events.feed_pages, {}, &FeedPageEvent::time);
  FeedCheck check(context, site, events, totals);
  for (const FeedPageEvent& page : events.feed_pages) {
    check.add_page(page);
  }
  check.check_consumer();
  check.attach_records(events.tasks);
  return check.is_complete();
}

}  // namespace fleetbrain::sim
