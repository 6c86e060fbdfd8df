#include "ledger/state/event_log.h"

#include <fmt/core.h>

#include <algorithm>

#include "ledger/state/state_records.h"

namespace fleetbrain {
namespace {

constexpr std::size_t kMaxPurgedEventCount = 4000;

std::string make_event_key(std::uint32_t generation, std::uint64_t sequence) {
  return make_key(KeyPrefix::kEvent, generation) + make_key(KeyPrefix::kEvent, sequence).substr(1);
}

void set_event_position(proto::FeedCursor& cursor, std::uint32_t generation,
                        std::uint64_t sequence) {
  auto& positions = *cursor.mutable_event_positions();
  const auto entry = std::ranges::find(positions, generation, &proto::FeedCursor::generation);
  proto::FeedCursor& position = entry != positions.end() ? *entry : *positions.Add();
  position.set_generation(generation);
  position.set_sequence(sequence);
}

void set_pick_position(proto::FeedCursor& cursor, proto::FeedCursor pick_cursor) {
  pick_cursor.mutable_event_positions()->Swap(cursor.mutable_event_positions());
  cursor = std::move(pick_cursor);
}

proto::TaskEvent make_pick_event(const proto::Pick& pick) {
  proto::TaskEvent event;
  event.set_task_id(pick.task_id());
  event.set_group(pick.group());
  event.set_time_ms(pick.save_time_ms());
  event.set_is_possible_repeat(pick.is_possible_repeat());
  proto::AttemptRecord& attempt = *event.mutable_attempt();
  attempt.set_attempt(pick.attempt());
  *attempt.mutable_details() = pick.details();
  *attempt.mutable_model_versions() = pick.model_versions();
  if (pick.has_robot_id()) {
    attempt.set_robot_id(pick.robot_id());
  }
  if (pick.is_resolved_by_operator()) {
    attempt.set_resolution(proto::TASK_STATE_PICKED);
  }
  return event;
}

}  // namespace

Result<proto::PickPage> EventLog::read_events(const proto::ReadPicksRequest& request) const {
  const Result<proto::PickPage> picks = history_.read_picks(request);
  RETURN_IF_ERROR(picks);
  const proto::SiteRecord& site = history_.get_record();
  proto::FeedCursor cursor = request.skips_purged_picks()
                                 ? history_.make_cursor(site.last_purged_sequence())
                                 : request.after();
  if (!request.has_after()) {
    set_event_position(cursor, site.generation(), site.event_count());
  }
  const Position position = find_position(cursor);
  if (position > Position(site.generation(), site.event_count())) {
    return Error{fmt::format("after names entry {} of the event log, which has {} entries",
                             position.second, site.event_count())};
  }
  const auto limit = static_cast<int>(std::clamp(request.limit(), 1U, SiteHistory::kMaxPageSize));
  const Entries entries = list_entries(skip_purged_events(position), UINT64_MAX, limit + 1);
  // Only the reports show which picks a consumer of another history has read.
  const bool awaits_reports =
      history_.is_reconciling_feed() && !history_.has_generation(cursor.generation());
  const std::uint64_t pick_end =
      awaits_reports ? 0 : std::min(picks->next().sequence(), history_.get_feed_end());
  auto entry = entries.begin();
  auto pick = picks->picks().begin();
  proto::PickPage page;
  page.set_is_event_page(true);
  page.set_has_more(true);
  while (page.events_size() < limit) {
    const bool has_pick = pick != picks->picks().end();
    proto::TaskEvent event;
    if (entry != entries.end() &&
        entry->second.pick_count() <= (has_pick ? pick->cursor().sequence() - 1 : pick_end)) {
      const auto [generation, sequence] = entry->first;
      event = (entry++)->second;
      event.set_sequence(event.pick_count() + sequence);
      set_event_position(cursor, generation, sequence);
    } else if (has_pick) {
      event = make_pick_event(*pick);
      event.set_sequence(pick->cursor().sequence() +
                         (entry != entries.end() ? entry->first.second - 1 : site.event_count()));
      set_pick_position(cursor, (pick++)->cursor());
    } else {
      set_pick_position(cursor, picks->next());
      page.set_has_more(picks->has_more());
      break;
    }
    *event.mutable_cursor() = cursor;
    *page.add_events() = std::move(event);
  }
  *page.mutable_next() = std::move(cursor);
  return page;
}

void EventLog::append_event(proto::TaskEvent event, std::int64_t time_ms) {
  proto::SiteRecord& site = history_.modify_record();
  site.set_event_count(site.event_count() + 1);
  event.set_time_ms(time_ms);
  event.set_pick_count(site.pick_count());
  store_.put_value(make_event_key(site.generation(), site.event_count()),
                   event.SerializeAsString());
}

// The lost history may have given the positions of unconfirmed events to other events, so these
// move to the new generation, where every consumer reads them.
void EventLog::start_generation(std::uint32_t previous_generation, std::int64_t time_ms) {
  const Position confirmed(previous_generation, history_.get_record().confirmed_event_count());
  for (const auto& [position, event] : list_entries(confirmed, UINT64_MAX, SIZE_MAX)) {
    store_.erase_value(make_event_key(position.first, position.second));
    store_.put_value(make_event_key(history_.get_generation(), position.second),
                     event.SerializeAsString());
  }
  proto::TaskEvent event;
  event.set_type(proto::TaskEvent::TYPE_LEDGER_RESTORED);
  append_event(std::move(event), time_ms);
}

void EventLog::purge_events() {
  const std::uint64_t pick_sequence = history_.get_record().last_purged_sequence();
  if (pick_sequence == 0) {
    return;
  }
  for (const auto& entry :
       list_entries(find_position({}), pick_sequence - 1, kMaxPurgedEventCount)) {
    const auto [generation, sequence] = entry.first;
    store_.erase_value(make_event_key(generation, sequence));
    proto::FeedCursor& last_purged = *history_.modify_record().mutable_last_purged_event();
    last_purged.set_generation(generation);
    last_purged.set_sequence(sequence);
  }
}

EventLog::Entries EventLog::list_entries(Position position, std::uint64_t max_pick_count,
                                         std::size_t limit) const {
  Entries entries;
  scan_prefix(store_, make_event_key(position.first, position.second + 1),
              [&](std::string_view key, std::string_view value) {
                auto event = parse_state_record<proto::TaskEvent>(value);
                if (event.pick_count() > max_pick_count) {
                  return false;
                }
                entries.emplace_back(Position(static_cast<std::uint32_t>(get_key_number(key)),
                                              get_key_number(key.substr(sizeof(std::uint64_t)))),
                                     std::move(event));
                return entries.size() < limit;
              });
  return entries;
}

// The consumer continues in the newest generation that its history shares with this one.
EventLog::Position EventLog::find_position(const proto::FeedCursor& cursor) const {
  const proto::FeedCursor& last_purged = history_.get_record().last_purged_event();
  Position position(last_purged.generation(), last_purged.sequence());
  for (const proto::FeedCursor& entry : cursor.event_positions()) {
    if (history_.has_generation(entry.generation())) {
      position = std::max(position, Position(entry.generation(), entry.sequence()));
    }
  }
  return position;
}

EventLog::Position EventLog::skip_purged_events(Position position) const {
  const std::uint64_t pick_sequence = history_.get_record().last_purged_sequence();
  // An exponential search: TaskEvent.pick_count never decreases along the log.
  for (std::uint64_t step = pick_sequence != 0 ? 1 : 0; step > 0;) {
    const Entries entries =
        list_entries({position.first, position.second + step - 1}, pick_sequence - 1, 1);
    position = entries.empty() ? position : entries.front().first;
    step = entries.empty() ? step / 2 : step * 2;
  }
  return position;
}

}  // namespace fleetbrain
