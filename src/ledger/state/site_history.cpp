#include "ledger/state/site_history.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>

#include "ledger/state/local_counts.h"
#include "ledger/state/state_records.h"

namespace fleetbrain {
namespace {

bool has_read_cursor(const proto::FeedCursor& consumer, const proto::FeedCursor& pick_cursor) {
  return std::ranges::any_of(consumer.erased_cursors(), [&](const proto::FeedCursor& cursor) {
    return cursor.generation() == pick_cursor.generation() &&
           cursor.sequence() >= pick_cursor.sequence();
  });
}

// Whether the consumer read `pick` before a restore erased it.
bool has_read_pick(const proto::FeedCursor& consumer, const proto::Pick& pick) {
  // The restore of a newer backup brings an erased pick back under its original cursor.
  return has_read_cursor(consumer, pick.cursor()) ||
         std::ranges::any_of(pick.erased_cursors(), [&](const proto::FeedCursor& cursor) {
           return has_read_cursor(consumer, cursor);
         });
}

// Whether the consumer has read picks of an erased history in which `pick` has no known position.
bool may_have_read_pick(const proto::FeedCursor& consumer, const proto::Pick& pick) {
  return std::ranges::any_of(consumer.erased_cursors(), [&](const proto::FeedCursor& erased) {
    const auto is_known_position = [&](const proto::FeedCursor& position) {
      return position.generation() == erased.generation() && position.sequence() != 0;
    };
    // An operator judges the item, so a resolution stands for any earlier attempt.
    return is_feed_position(erased) && !is_known_position(pick.cursor()) &&
           std::ranges::none_of(pick.erased_cursors(), is_known_position) &&
           (pick.is_resolved_by_operator() ||
            kAttemptSeries.get_generation(pick.attempt()) <= erased.generation());
  });
}

// Two ids have the same value with a probability of 2^-48.
std::uint64_t hash_task_id(const proto::Pick& pick) {
  return hash_stored_text(pick.task_id()) >> 16;
}

bool has_read_task(const proto::FeedCursor& consumer, const proto::Pick& pick) {
  return std::ranges::any_of(consumer.erased_cursors(), [&](const proto::FeedCursor& entry) {
    return entry.generation() == kErasedTaskMarker && entry.sequence() == hash_task_id(pick);
  });
}

// Returns the consumer's last position in each generation of its history, newest first.
std::vector<proto::FeedCursor> list_read_positions(const proto::FeedCursor& cursor) {
  std::vector<proto::FeedCursor> positions(1);
  positions.back().set_generation(cursor.generation());
  positions.back().set_sequence(cursor.sequence());
  for (int index = cursor.generation_starts_size() - 1; index >= 0; --index) {
    proto::FeedCursor& position = positions.emplace_back();
    position.set_generation(index == 0 ? 0 : cursor.generation_starts(index - 1).generation());
    position.set_sequence(cursor.generation_starts(index).sequence());
  }
  return positions;
}

}  // namespace

void add_erased_cursors(const proto::Outcome& report, proto::Pick& pick) {
  for (const proto::LedgerPosition& position : report.feed_positions()) {
    proto::FeedCursor& cursor = *pick.add_erased_cursors();
    cursor.set_generation(position.generation());
    cursor.set_sequence(position.pick_count());
  }
}

SiteHistory::SiteHistory(StateStore& store) : store_(store), record_(read_site_record(store)) {}

proto::RecoveryRecord SiteHistory::read_resolutions() const {
  proto::RecoveryRecord record;
  scan_prefix(store_, make_key(KeyPrefix::kResolution),
              [&](std::string_view key, std::string_view) {
                *record.add_resolutions() =
                    parse_state_record<proto::RecoveryRecord::Resolution>(key.substr(1));
                return true;
              });
  return record;
}

std::uint64_t SiteHistory::get_feed_end() const {
  if (is_reconciling_feed()) {
    const std::uint64_t sequence = record_.generation_starts().rbegin()->confirmed_sequence();
    if (sequence < record_.hold().restored_pick_count()) {
      return sequence;
    }
  }
  return record_.pick_count();
}

Result<proto::PickPage> SiteHistory::read_picks(const proto::ReadPicksRequest& request) const {
  Result<std::uint64_t> position =
      request.has_after() ? find_position(request.after()) : get_feed_end();
  RETURN_IF_ERROR(position);
  const std::uint64_t common_sequence = *position;
  if (*position < record_.last_purged_sequence()) {
    if (!request.skips_purged_picks() && !has_read_purged_picks(request.after(), *position)) {
      return Error{fmt::format(
          "after={}-{} precedes the purged pick with sequence={}; take the picks through that one "
          "from the archive and the remaining tasks, and continue with after=0",
          request.after().generation(), request.after().sequence(),
          record_.last_purged_sequence())};
    }
    position = record_.last_purged_sequence();
  }
  const std::uint64_t last_sequence =
      std::min(get_feed_end(), *position + std::clamp(request.limit(), 1U, kMaxPageSize));
  proto::PickPage page;
  // Only the reports show which picks a consumer of another history has read.
  if (*position > last_sequence ||
      (is_reconciling_feed() && !has_generation(request.after().generation()))) {
    *page.mutable_next() = request.after();
    return page;
  }
  // Every later cursor of the consumer records which erased picks it has read.
  proto::FeedCursor consumer;
  for (proto::FeedCursor entry : request.after().erased_cursors()) {
    if (entry.generation() == kLastTaskMarker && request.after().sequence() > common_sequence) {
      entry.set_generation(kErasedTaskMarker);
    }
    if (entry.generation() != kLastTaskMarker) {
      *consumer.add_erased_cursors() = std::move(entry);
    }
  }
  for (proto::FeedCursor& read_position : list_read_positions(request.after())) {
    if (read_position.sequence() > common_sequence) {
      *consumer.add_erased_cursors() = std::move(read_position);
    }
  }
  *page.mutable_next() = make_consumer_cursor(consumer, last_sequence,
                                              find_pick(last_sequence).value_or(proto::Pick{}));
  page.set_has_more(last_sequence < get_feed_end());
  if (last_sequence > *position) {
    store_.scan_range(
        make_key(KeyPrefix::kPick, *position + 1), make_key(KeyPrefix::kPick, last_sequence + 1),
        [&](std::string_view key, std::string_view value) {
          auto pick = parse_state_record<proto::Pick>(value);
          *pick.mutable_cursor() = make_consumer_cursor(consumer, get_key_number(key), pick);
          pick.set_is_possible_repeat(may_have_read_pick(consumer, pick));
          if (!has_read_pick(consumer, pick) &&
              !(pick.is_possible_repeat() && has_read_task(consumer, pick))) {
            *page.add_picks() = std::move(pick);
          }
          return true;
        });
  }
  return page;
}

proto::CountsReply SiteHistory::read_counts(const proto::ReadCountsRequest& request) const {
  std::map<std::uint32_t, proto::DayCounts> days;
  // A local day also overlaps the previous or the next UTC day.
  const std::uint32_t first_utc_day = std::max(request.first_day(), 1U) - 1;
  scan_prefix(store_, make_key(KeyPrefix::kDay, first_utc_day),
              [&](std::string_view, std::string_view value) {
                const auto counts = parse_state_record<proto::DayCounts>(value);
                days[counts.day()] = counts;
                return counts.day() <= request.last_day();
              });
  if (record_.has_current_day()) {
    days[record_.current_day().day()] = record_.current_day();
  }
  proto::CountsReply reply;
  if (!request.time_zone().empty()) {
    days = convert_to_local_days(store_, days, request.time_zone());
    reply.set_has_local_days(true);
  }
  for (auto& [day, counts] : days) {
    if (day >= request.first_day() && day <= request.last_day()) {
      *reply.add_days() = std::move(counts);
    }
  }
  return reply;
}

void SiteHistory::count_hourly_picks(std::int64_t time_ms, proto::SiteStatus& status) const {
  const auto last_hour = std::chrono::floor<std::chrono::hours>(time_ms * 1ms);
  const std::chrono::hours first_hour = std::max(last_hour - 23h, 0h);
  proto::ReadCountsRequest request;
  request.set_first_day(static_cast<std::uint32_t>(first_hour / 24h));
  request.set_last_day(request.first_day() + 1);
  const proto::CountsReply reply = read_counts(request);
  for (std::chrono::hours hour = first_hour; hour <= last_hour; ++hour) {
    proto::HourCounts& counts = *status.add_hours();
    counts.set_start_time_ms(hour / 1ms);
    for (const proto::DayCounts& total : reply.days()) {
      if (total.day() == hour / 24h) {
        counts.set_pick_count(count_picks_of_hour(store_, total, hour));
      }
    }
  }
}

proto::SiteRecord& SiteHistory::modify_record() {
  is_modified_ = true;
  return record_;
}

proto::DayCounts& SiteHistory::modify_day_counts(std::int64_t time_ms) {
  const std::chrono::milliseconds time(std::max<std::int64_t>(time_ms, 0));
  const auto day = static_cast<std::uint32_t>(time / std::chrono::days(1));
  const bool has_counts = record_.has_current_day();
  proto::DayCounts& counts = *modify_record().mutable_current_day();
  if (!has_counts || counts.day() != day) {
    if (has_counts) {
      store_.put_value(make_key(KeyPrefix::kDay, counts.day()), counts.SerializeAsString());
    }
    // The day has a record already if the wall clock has stepped back.
    counts = read_record<proto::DayCounts>(store_, make_key(KeyPrefix::kDay, day))
                 .value_or(proto::DayCounts{});
    counts.set_day(day);
  }
  if (const auto interval = static_cast<std::uint32_t>(time / kCountInterval);
      interval != record_.count_interval() && record_.format_version() >= kLedgerVersion3) {
    record_.set_count_interval(interval);
    if (record_.format_version() >= kLedgerVersion4) {
      record_.set_has_later_snapshot(insert_day_snapshot(store_, interval, counts));
    } else {
      store_day_snapshot(store_, interval, counts);
    }
  }
  if (record_.has_later_snapshot() && !initial_counts_) {
    initial_counts_ = counts;
  }
  return counts;
}

void SiteHistory::store_resolution(const proto::RecoveryRecord::Resolution& resolution) {
  store_.put_value(make_key(KeyPrefix::kResolution, resolution.SerializeAsString()), {});
}

std::uint64_t SiteHistory::count_submission(std::int64_t time_ms) {
  proto::DayCounts& counts = modify_day_counts(time_ms);
  counts.set_submitted_count(counts.submitted_count() + 1);
  record_.set_submitted_count(record_.submitted_count() + 1);
  return record_.submitted_count() + record_.reopened_count();
}

std::uint64_t SiteHistory::count_reopening() {
  modify_record().set_reopened_count(record_.reopened_count() + 1);
  return record_.submitted_count() + record_.reopened_count();
}

std::uint64_t SiteHistory::append_pick(const proto::Pick& pick) {
  proto::DayCounts& counts = modify_day_counts(pick.save_time_ms());
  counts.set_picked_count(counts.picked_count() + 1);
  record_.set_pick_count(record_.pick_count() + 1);
  store_.put_value(make_key(KeyPrefix::kPick, record_.pick_count()), pick.SerializeAsString());
  return record_.pick_count();
}

bool SiteHistory::try_purge_pick(std::uint64_t sequence) {
  const std::string key = make_key(KeyPrefix::kPick, sequence);
  const auto pick = read_record<proto::Pick>(store_, key);
  if (!pick || pick->is_resolved_by_operator()) {
    return false;
  }
  store_.erase_value(key);
  modify_record().set_purged_pick_count(record_.purged_pick_count() + 1);
  record_.set_last_purged_sequence(std::max(record_.last_purged_sequence(), sequence));
  return true;
}

void SiteHistory::clear_pick_group(std::uint64_t sequence) {
  const std::string key = make_key(KeyPrefix::kPick, sequence);
  if (auto pick = read_record<proto::Pick>(store_, key)) {
    pick->clear_group();
    store_.put_value(key, pick->SerializeAsString());
  }
}

void SiteHistory::raise_generation(std::uint32_t generation) {
  const auto& starts = record_.generation_starts();
  const std::uint64_t previous_sequence = starts.empty() ? 0 : starts.rbegin()->sequence();
  proto::FeedCursor& start = *modify_record().add_generation_starts();
  if (has_hold()) {
    start.set_confirmed_sequence(std::max(record_.confirmed_pick_count(), previous_sequence));
    record_.mutable_hold()->set_restored_pick_count(record_.pick_count());
  }
  start.set_generation(generation);
  start.set_sequence(record_.pick_count());
  record_.set_generation(generation);
}

void SiteHistory::merge_erased_cursors(std::uint64_t sequence, const proto::Outcome& report) {
  const std::string key = make_key(KeyPrefix::kPick, sequence);
  proto::Pick pick = read_record<proto::Pick>(store_, key).value_or(proto::Pick{});
  add_erased_cursors(report, pick);
  std::set<std::string> seen_cursors;
  auto& cursors = *pick.mutable_erased_cursors();
  const auto is_duplicate = [&](const proto::FeedCursor& cursor) {
    return !seen_cursors.insert(cursor.SerializeAsString()).second;
  };
  cursors.erase(std::remove_if(cursors.begin(), cursors.end(), is_duplicate), cursors.end());
  store_.put_value(key, pick.SerializeAsString());
}

void SiteHistory::reconcile_pick(std::uint64_t sequence, const proto::Outcome& report) {
  auto& starts = *modify_record().mutable_generation_starts();
  proto::FeedCursor& start = *starts.rbegin();
  if (sequence != 0 && sequence <= record_.hold().restored_pick_count()) {
    merge_erased_cursors(sequence, report);
  }
  const std::uint32_t previous_generation =
      starts.size() > 1 ? starts[starts.size() - 2].generation() : 0;
  for (const proto::LedgerPosition& position : report.feed_positions()) {
    const std::uint64_t first_difference =
        std::min(position.pick_count(), sequence != 0 ? sequence : UINT64_MAX);
    if (position.generation() == previous_generation && position.pick_count() != sequence &&
        first_difference > start.confirmed_sequence()) {
      start.set_sequence(std::min(start.sequence(), first_difference - 1));
    }
  }
}

void SiteHistory::flush_record() {
  if (const auto initial_counts = std::exchange(initial_counts_, std::nullopt)) {
    add_to_later_snapshots(store_, record_.count_interval(), *initial_counts,
                           record_.current_day());
  }
  if (std::exchange(is_modified_, false)) {
    store_.put_value(make_key(KeyPrefix::kSite), record_.SerializeAsString());
  }
}

std::optional<proto::Pick> SiteHistory::find_pick(std::uint64_t sequence) const {
  return read_record<proto::Pick>(store_, make_key(KeyPrefix::kPick, sequence));
}

proto::FeedCursor SiteHistory::make_cursor(std::uint64_t sequence) const {
  proto::FeedCursor cursor;
  cursor.set_sequence(sequence);
  for (const proto::FeedCursor& start : record_.generation_starts()) {
    if (sequence > start.sequence()) {
      cursor.set_generation(start.generation());
      *cursor.add_generation_starts() = start;
    }
  }
  return cursor;
}

proto::FeedCursor SiteHistory::make_consumer_cursor(const proto::FeedCursor& consumer,
                                                    std::uint64_t sequence,
                                                    const proto::Pick& pick) const {
  proto::FeedCursor cursor = make_cursor(sequence);
  cursor.MergeFrom(consumer);
  if (record_.has_first_hashed_sequence() && sequence >= record_.first_hashed_sequence() &&
      !pick.task_id().empty()) {
    proto::FeedCursor& entry = *cursor.add_erased_cursors();
    entry.set_generation(kLastTaskMarker);
    entry.set_sequence(hash_task_id(pick));
  }
  return cursor;
}

bool SiteHistory::has_generation(std::uint32_t generation) const {
  return generation == 0 || std::ranges::count(record_.generation_starts(), generation,
                                               &proto::FeedCursor::generation) > 0;
}

Result<std::uint64_t> SiteHistory::find_position(const proto::FeedCursor& cursor) const {
  // The consumer's history and this one diverged in the newest generation that both have.
  const std::vector<proto::FeedCursor> positions = list_read_positions(cursor);
  const auto common = std::ranges::find_if(positions, [this](const proto::FeedCursor& position) {
    return has_generation(position.generation());
  });
  if (common == positions.end()) {
    return Error{fmt::format(
        "after={0}-{1} is from generation {0}, which is not in this ledger's history; {2}",
        cursor.generation(), cursor.sequence(), kRereadInstruction)};
  }
  // A cursor of an earlier generation can name picks that the backup did not hold.
  for (const proto::FeedCursor& start : record_.generation_starts()) {
    if (start.generation() > common->generation() && cursor.generation() < get_generation()) {
      return std::min(common->sequence(), start.sequence());
    }
  }
  if (cursor.generation() > get_generation() || cursor.sequence() > record_.pick_count()) {
    return Error{fmt::format("after={}-{} is past the end of the feed, {}-{}", cursor.generation(),
                             cursor.sequence(), get_generation(), record_.pick_count())};
  }
  return cursor.sequence();
}

bool SiteHistory::has_read_purged_picks(const proto::FeedCursor& cursor,
                                        std::uint64_t position) const {
  const std::uint64_t last_sequence = record_.last_purged_sequence();
  // The consumer has read each generation in order, so its last purged pick decides.
  const auto has_read_previous_generation = [&](const proto::FeedCursor& start) {
    return start.sequence() <= position || start.sequence() >= last_sequence ||
           has_read_cursor(cursor, make_cursor(start.sequence()));
  };
  return has_read_cursor(cursor, make_cursor(last_sequence)) &&
         std::ranges::all_of(record_.generation_starts(), has_read_previous_generation);
}

}  // namespace fleetbrain
