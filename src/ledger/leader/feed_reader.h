#pragma once

#include <map>

#include "ledger/leader/leader_context.h"

namespace fleetbrain {

// Answers reads of the pick feed and the event feed, and holds those that wait for the next entry.
class FeedReader {
 public:
  static constexpr std::size_t kMaxWaitingRequestCount = 1000;

  explicit FeedReader(const SiteState& state)
      : history_(state.get_history()), events_(state.get_events()), robots_(state.get_robots()) {}

  // Requires a confirmed read.
  void read_picks(BrainTime now, proto::ReadPicksRequest request, LedgerCallback callback);
  [[nodiscard]] bool has_new_entries() const;
  [[nodiscard]] BrainTime get_next_deadline() const;
  // Answers the requests that have an entry, or have waited long enough.
  void release_requests(BrainTime now);
  // Ends the term.
  void fail_requests(BrainTime now);

 private:
  struct WaitingRequest {
    proto::ReadPicksRequest request;
    LedgerCallback callback;
  };

  // Fails if the consumer may have read one of the page's picks in a discarded generation.
  [[nodiscard]] Result<proto::PickPage> read_page(const proto::ReadPicksRequest& request) const;
  [[nodiscard]] Result<> check_unread_pick(const proto::FeedCursor& cursor, RobotId robot_id) const;

  const SiteHistory& history_;
  const EventLog& events_;
  const RobotRegistry& robots_;
  std::multimap<BrainTime, WaitingRequest> waiting_requests_;  // By deadline.
  std::uint64_t awaited_sequence_ = 0;  // The lowest that a waiting request lacks.
  std::uint64_t awaited_event_count_ = UINT64_MAX;
  bool was_reconciling_feed_ = false;  // A cursor of another history waits while this holds.
};

}  // namespace fleetbrain
