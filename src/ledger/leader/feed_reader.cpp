#include "ledger/leader/feed_reader.h"

#include <fmt/core.h>

#include "ledger/state/responses.h"
#include "support/common/check.h"

namespace fleetbrain {
namespace {

constexpr Duration kMaxWaitDuration = 60s;

}  // namespace

void FeedReader::read_picks(BrainTime now, proto::ReadPicksRequest request,
                            LedgerCallback callback) {
  Result<proto::PickPage> page = read_page(request);
  if (!page) {
    return callback(
        now, make_error_response(proto::LedgerResponse::STATUS_INVALID, page.error().message));
  }
  // An empty page has more entries if the consumer has read its picks before a restore.
  if (!page->picks().empty() || !page->events().empty() || page->has_more() ||
      request.wait_ns() <= 0) {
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
    awaited_sequence_ = history_.get_feed_end() + 1;
    was_reconciling_feed_ = history_.is_reconciling_feed();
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
          history_.is_reconciling_feed() != was_reconciling_feed_ ||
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

Result<proto::PickPage> FeedReader::read_page(const proto::ReadPicksRequest& request) const {
  Result<proto::PickPage> page =
      request.reads_events() ? events_.read_events(request) : history_.read_picks(request);
  RETURN_IF_ERROR(page);
  // The records of resolutions hold the positions of an operator's picks.
  for (const proto::Pick& pick : page->picks()) {
    if (!pick.is_resolved_by_operator()) {
      RETURN_IF_ERROR(check_unread_pick(pick.cursor(), RobotId{pick.robot_id()}));
    }
  }
  for (const proto::TaskEvent& event : page->events()) {
    if (event.type() == proto::TaskEvent::TYPE_PICKED && !event.attempt().has_resolution()) {
      RETURN_IF_ERROR(check_unread_pick(event.cursor(), RobotId{event.attempt().robot_id()}));
    }
  }
  return page;
}

// Only the robot knows at which position a later, discarded generation saved its pick again.
Result<> FeedReader::check_unread_pick(const proto::FeedCursor& cursor, RobotId robot_id) const {
  for (const proto::FeedCursor& erased_cursor : cursor.erased_cursors()) {
    const std::uint32_t generation = erased_cursor.generation();
    const proto::RobotReport& report = robots_.get_robot(robot_id).report();
    if (is_feed_position(erased_cursor) && generation > cursor.generation() &&
        !history_.has_generation(generation) &&
        (report.generation() < generation ||
         report.defect() == proto::UnreportedRobot::REASON_INCOMPLETE_JOURNAL)) {
      return Error{fmt::format(
          "after may have passed the pick with sequence={} in the discarded generation {}, and "
          "robot={} has no complete report; start that robot, or {}",
          cursor.sequence(), generation, robot_id.value, SiteHistory::kRereadInstruction)};
    }
  }
  return {};
}

}  // namespace fleetbrain
