#pragma once

#include <cstdint>

#include "fleetbrain/result.h"
#include "ledger/numbering/generation.h"
#include "ledger/released_ids/clock_history.h"
#include "ledger/state/site_host.h"
#include "proto/site_state.pb.h"

namespace fleetbrain {

// Entries of FeedCursor.erased_cursors whose sequence is the hash of a task id. Brains of 0.4.0
// forward this form, and no site has had that many counted generations.
inline constexpr std::uint32_t kLastTaskMarker = kMaxCountedGeneration;  // Of the cursor's pick.
inline constexpr std::uint32_t kErasedTaskMarker = kLastTaskMarker - 1;  // Of an erased one.

inline bool is_feed_position(const proto::FeedCursor& entry) {
  return entry.generation() != kLastTaskMarker && entry.generation() != kErasedTaskMarker;
}

void add_erased_cursors(const proto::Outcome& report, proto::Pick& pick);

// The sequence up to which the generation that `start` begins shares the previous one's feed.
inline std::uint64_t get_confirmed_sequence(const proto::FeedCursor& start) {
  return start.has_confirmed_sequence() ? start.confirmed_sequence() : start.sequence();
}

// The pick feed, the counts per day and the site's counters. Only the counters are in memory.
class SiteHistory {
 public:
  static constexpr std::uint32_t kMaxPageSize = 10'000;
  // Names after=0-0, which gets an error once a pick is purged. after=0 would skip that pick.
  static constexpr std::string_view kRereadInstruction =
      "read again from after=0-0, and skip the picks whose task_id and attempt you have processed; "
      "match a pick that an operator has resolved by its task_id alone";

  explicit SiteHistory(StateStore& store);

  [[nodiscard]] const proto::SiteRecord& get_record() const { return record_; }
  [[nodiscard]] std::uint32_t get_generation() const { return record_.generation(); }
  [[nodiscard]] const ClockHistory& get_clock() const { return clock_; }
  // Returns the resolutions that store_resolution has stored.
  [[nodiscard]] proto::RecoveryRecord read_resolutions() const;
  // Whether `generation` is in this history.
  [[nodiscard]] bool has_generation(std::uint32_t generation) const;
  // True from the start of a generation until an operator resumes the site.
  [[nodiscard]] bool has_hold() const { return record_.has_hold(); }
  [[nodiscard]] bool is_reconciling_feed() const {
    return record_.hold().has_restored_pick_count();
  }
  // The last sequence that consumers may read. Unconfirmed picks can still change their cursors.
  [[nodiscard]] std::uint64_t get_feed_end() const;
  // Fails if the cursor was never issued.
  [[nodiscard]] Result<proto::PickPage> read_picks(const proto::ReadPicksRequest& request) const;
  [[nodiscard]] proto::CountsReply read_counts(const proto::ReadCountsRequest& request) const;
  // Sets status.hours().
  void count_hourly_picks(std::int64_t time_ms, proto::SiteStatus& status) const;
  [[nodiscard]] std::optional<proto::Pick> find_pick(std::uint64_t sequence) const;
  [[nodiscard]] proto::FeedCursor make_cursor(std::uint64_t sequence) const;

  // The remaining methods may be called only while a command is applied.
  proto::SiteRecord& modify_record();
  proto::DayCounts& modify_day_counts(std::int64_t time_ms);
  void record_time(std::int64_t time_ms) { clock_.record_time(time_ms); }
  void store_resolution(const proto::RecoveryRecord::Resolution& resolution);
  // Both return the task's queue_order.
  std::uint64_t count_submission(std::int64_t time_ms);
  std::uint64_t count_reopening();
  // Returns the pick's sequence.
  std::uint64_t append_pick(const proto::Pick& pick);
  // Erases the pick, and starts the feed after it. Keeps an operator's pick, which a restore
  // repeats.
  bool try_purge_pick(std::uint64_t sequence);
  // Does nothing if the feed has no pick with `sequence`.
  void clear_pick_group(std::uint64_t sequence);
  void raise_generation(std::uint32_t generation);
  // Adds the feed positions in `report` to the stored pick.
  void merge_erased_cursors(std::uint64_t sequence, const proto::Outcome& report);
  // Requires is_reconciling_feed. Compares the feed positions in a robot's `report` of a pick
  // with its `sequence` here, which is 0 for none. The generation then starts where the histories
  // differ.
  void reconcile_pick(std::uint64_t sequence, const proto::Outcome& report);
  // Stores the counters if they were modified.
  void flush_record();

 private:
  // The cursor of a consumer that has read `pick`, which has `sequence`.
  [[nodiscard]] proto::FeedCursor make_consumer_cursor(const proto::FeedCursor& consumer,
                                                       std::uint64_t sequence,
                                                       const proto::Pick& pick) const;
  [[nodiscard]] Result<std::uint64_t> find_position(const proto::FeedCursor& cursor) const;
  // Whether the consumer has read, before a restore, all purged picks after `position`.
  [[nodiscard]] bool has_read_purged_picks(const proto::FeedCursor& cursor,
                                           std::uint64_t position) const;

  StateStore& store_;
  proto::SiteRecord record_;
  ClockHistory clock_{store_};
  // If SiteRecord.has_later_snapshot: the day's counts before the current command.
  std::optional<proto::DayCounts> initial_counts_;
  bool is_modified_ = false;
};

}  // namespace fleetbrain
