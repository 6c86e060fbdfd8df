#pragma once

#include "ledger/state/site_history.h"

namespace fleetbrain {

// Stores every task event but the picks, so an ordinary pick costs no further record. Nothing is in
// memory.
class EventLog {
 public:
  EventLog(StateStore& store, SiteHistory& history) : store_(store), history_(history) {}

  // Merges the log with the pick feed. Fails like SiteHistory::read_picks.
  [[nodiscard]] Result<proto::PickPage> read_events(const proto::ReadPicksRequest& request) const;

  // The remaining methods may be called only while a command is applied.
  void append_event(proto::TaskEvent event, std::int64_t time_ms);
  // Call it after the site has left `previous_generation`.
  void start_generation(std::uint32_t previous_generation, std::int64_t time_ms);
  // Erases a bounded number of the events that precede a purged pick.
  void purge_events();

 private:
  // A generation, and a sequence of the log.
  using Position = std::pair<std::uint32_t, std::uint64_t>;
  using Entries = std::vector<std::pair<Position, proto::TaskEvent>>;

  // Returns the first `limit` events after `position` that `max_pick_count` picks precede at most.
  [[nodiscard]] Entries list_entries(Position position, std::uint64_t max_pick_count,
                                     std::size_t limit) const;
  [[nodiscard]] Position find_position(const proto::FeedCursor& cursor) const;
  // Moves `position` past the events that precede a purged pick, and that purge_events has left.
  [[nodiscard]] Position skip_purged_events(Position position) const;

  StateStore& store_;
  SiteHistory& history_;
};

}  // namespace fleetbrain
