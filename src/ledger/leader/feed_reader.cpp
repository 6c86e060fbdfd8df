#include "ledger/leader/feed_reader.h"

#include <fmt/core.h>

#include "ledger/state/responses.h"

namespace fleetbrain {
namespace {

constexpr Duration kMaxWaitDuration = 60s;

}  // namespace

void FeedReader::read_picks(BrainTime now, proto::ReadPicksRequest request,
                            LedgerCallback callback) {
  Result<proto::PickPage> page =
      request.reads_events() ? events_.read_events(request) : history_.read_picks(request);
  if (!page) {
    return callback(
        now, make_error_response(proto::LedgerResponse::STATUS_INVALID, page.error().message));
  }
  if (!page->picks().empty() || !page->events().empty() || request.wait_ns() <= 0) {
    proto::LedgerResponse response;
    *response.mutable_pick_page() = std::move(*page);
    return callback(now, std::move(response));
  }
  if (waiting_requests_.size() == kMaxWaitingRequestCount) {
    return callback(now, make_error_response(proto::LedgerResponse::STATUS_OVERLOADED,
                                             fmt::format("{} requests already wait for a pick",
                                                         kMaxWaitingRequestCount)));
  }
  if (waiting_requests_.empty()) {
    awaited_sequence_ = page->next().sequence() + 1;
    awaited_event_count_ = UINT64_MAX;
  }
  if (request.reads_events()) {
    awaited_event_count_ = std::min(awaited_event_count_, history_.get_record().event_count() + 1);
  }
  const BrainTime deadline = now + std::min(Duration{request.wait_ns()}, kMaxWaitDuration);
  *request.mutable_after() = page->next();
  request.clear_wait_ns();
  waiting_requests_.emplace(deadline, WaitingRequest{std::move(request), std::move(callback)});
}

bool FeedReader::has_new_entries() const {
  return !waiting_requests_.empty() &&
         (history_.get_feed_end() >= awaited_sequence_ ||
          history_.get_record().event_count() >= awaited_event_count_);
}

BrainTime FeedReader::get_next_deadline() const {
  return waiting_requests_.empty() ? BrainTime::max() : waiting_requests_.begin()->first;
}

void FeedReader::release_requests(BrainTime now) {
  const auto end = has_new_entries() ? waiting_requests_.end() : waiting_requests_.upper_bound(now);
  std::vector<WaitingRequest> released;
  for (auto entry = waiting_requests_.begin(); entry != end;
       entry = waiting_requests_.erase(entry)) {
    released.push_back(std::move(entry->second));
  }
  for (WaitingRequest& waiting : released) {
    read_picks(now, std::move(waiting.request), std::move(waiting.callback));
  }
}

void FeedReader::fail_requests(BrainTime now) {
  for (const auto& entry : std::exchange(waiting_requests_, {})) {
    entry.second.callback(now, make_not_leader_response());
  }
}

}  // namespace fleetbrain
