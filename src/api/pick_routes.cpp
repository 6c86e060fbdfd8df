#include <charconv>
#include <limits>
#include <ranges>

#include "api/json_writer.h"
#include "api/model_json.h"
#include "api/request_input.h"
#include "api/routes.h"
#include "api/task_json.h"
#include "api/time_zone.h"
#include "ledger/state/responses.h"
#include "ledger/state/site_history.h"
#include "support/common/check.h"

namespace fleetbrain {
namespace {

constexpr std::uint32_t kDefaultPickPageSize = 1000;
constexpr double kMaxWaitSeconds = 60;
// A long poll is a series of short ones, so that it outlives a leader.
constexpr Duration kMaxLeaderWait = 500ms;
// The limit of a request that waits at the leader, which answers all of them at once.
constexpr std::uint32_t kMaxWaitingPageSize = 16;

// Reads decimal numbers that are separated by '-' and fill `text`.
template <typename... Numbers>
bool parse_numbers(std::string_view text, Numbers&... numbers) {
  bool is_first = true;
  const auto parse_number = [&](auto& number) {
    if (!std::exchange(is_first, false)) {
      if (!text.starts_with('-')) {
        return false;
      }
      text.remove_prefix(1);
    }
    const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
    text.remove_prefix(end - text.begin());
    return error == std::errc{};
  };
  return (parse_number(numbers) && ...) && text.empty();
}

std::string format_cursor(const proto::FeedCursor& cursor) {
  std::string text = fmt::format("{}-{}", cursor.generation(), cursor.sequence());
  for (const proto::FeedCursor& start : cursor.generation_starts()) {
    text += ".s" + format_cursor(start);
  }
  for (const proto::FeedCursor& erased_cursor : cursor.erased_cursors()) {
    text += '.' + format_cursor(erased_cursor);
  }
  for (const proto::FeedCursor& position : cursor.event_positions()) {
    text += ".e" + format_cursor(position);
  }
  return text;
}

Result<> parse_cursor(std::string_view text, proto::ReadPicksRequest& request) {
  if (text == "end") {
    return {};
  }
  request.set_skips_purged_picks(text == "0");
  for (const auto part : std::views::split(text, '.')) {
    const std::string_view part_text(part.begin(), part.end());
    const bool is_start = request.has_after() && part_text.starts_with('s');
    const bool is_event =
        request.has_after() && request.reads_events() && part_text.starts_with('e');
    std::uint32_t generation = 0;
    std::uint64_t sequence = 0;
    if (text != "0" &&
        !parse_numbers(part_text.substr(is_start || is_event ? 1 : 0), generation, sequence)) {
      return Error{
          fmt::format("after must be 0, end or a cursor such as 0-42, got {}", quote_value(text))};
    }
    proto::FeedCursor& cursor = is_start   ? *request.mutable_after()->add_generation_starts()
                                : is_event ? *request.mutable_after()->add_event_positions()
                                : request.has_after()
                                    ? *request.mutable_after()->add_erased_cursors()
                                    : *request.mutable_after();
    cursor.set_generation(generation);
    cursor.set_sequence(sequence);
  }
  return request.has_after() ? Result<>() : Error{"after must be 0, end or a cursor, and is empty"};
}

Result<std::uint32_t> read_day_parameter(const RouteRequest& request, std::string_view name,
                                         std::uint32_t default_day) {
  const std::optional<std::string_view> text = find_parameter(request, name);
  if (!text) {
    return default_day;
  }
  std::int16_t year = 0;
  std::uint8_t month = 0;
  std::uint8_t day = 0;
  const bool is_parsed = parse_numbers(*text, year, month, day);
  const std::chrono::year_month_day date = std::chrono::year(year) / month / day;
  if (!is_parsed || year < 1970 || !date.ok()) {
    return Error{fmt::format("{} must be a date such as 2027-01-31, from 1970 on, got {}", name,
                             quote_value(*text))};
  }
  return static_cast<std::uint32_t>(std::chrono::sys_days(date).time_since_epoch().count());
}

HttpResponse render_pick_page(const proto::PickPage& page) {
  JsonWriter writer;
  writer.begin_object().begin_array("picks");
  for (const proto::Pick& pick : page.picks()) {
    writer.begin_object()
        .add_number("sequence", pick.cursor().sequence())
        .add_string("cursor", format_cursor(pick.cursor()))
        .add_string("task_id", pick.task_id())
        .add_number_or_null("robot", pick.has_robot_id(), pick.robot_id())
        .add_number("attempt", pick.attempt())
        .add_boolean("resolved_by_operator", pick.is_resolved_by_operator())
        .add_time("saved_at", pick.save_time_ms());
    write_model_versions(writer, pick.model_versions());
    if (pick.is_possible_repeat()) {
      writer.add_boolean("possible_repeat", true);
    }
    writer.end_object();
  }
  writer.end_array().add_string("next", format_cursor(page.next())).end_object();
  return make_json_response(200, writer.finish_text());
}

HttpResponse render_event_page(const proto::PickPage& page) {
  JsonWriter writer;
  writer.begin_object().begin_array("events");
  for (const proto::TaskEvent& event : page.events()) {
    write_event(writer, event, format_cursor(event.cursor()));
  }
  writer.end_array().add_string("next", format_cursor(page.next())).end_object();
  return make_json_response(200, writer.finish_text());
}

HttpResponse render_counts(const proto::LedgerResponse& response) {
  JsonWriter writer;
  writer.begin_object().begin_array("days");
  for (const proto::DayCounts& counts : response.counts().days()) {
    writer.begin_object()
        .add_string("day", format_day(counts.day()))
        .add_number("submitted", counts.submitted_count())
        .add_number("picked", counts.picked_count())
        .add_number("failed", counts.failed_count())
        .add_number("cancelled", counts.cancelled_count());
    if (counts.is_approximate()) {
      writer.add_boolean("approximate", true);
    }
    writer.end_object();
  }
  return make_json_response(200, writer.end_array().end_object().finish_text());
}

void poll_picks(LedgerClient& ledger, BrainTime now, BrainTime deadline, proto::LedgerRequest call,
                const std::function<bool()>& is_client_closed, HttpCallback callback) {
  // `end` must be fixed first: a repeated request would skip the picks saved in between.
  const Duration wait =
      call.read_picks().has_after() ? std::clamp<Duration>(deadline - now, 0s, kMaxLeaderWait) : 0s;
  proto::LedgerRequest attempt = call;
  proto::ReadPicksRequest& read = *attempt.mutable_read_picks();
  read.set_wait_ns(wait.count());
  if (wait > 0s || !read.has_after()) {
    read.set_limit(std::min(read.limit(), kMaxWaitingPageSize));
  }
  auto handle_response = [&ledger, deadline, call = std::move(call), limit = read.limit(),
                          is_client_closed, callback = std::move(callback)](
                             BrainTime response_time,
                             const proto::LedgerResponse& response) mutable {
    const auto pick_count = static_cast<std::uint32_t>(response.pick_page().picks_size() +
                                                       response.pick_page().events_size());
    if (is_client_closed && is_client_closed()) {
      deadline = response_time;  // An abandoned poll must release its slots.
    }
    if (!is_ok(response)) {
      callback(response_time, make_problem_response(response));
    } else if (pick_count == limit && limit < call.read_picks().limit()) {
      poll_picks(ledger, response_time, /*deadline=*/response_time, std::move(call),
                 is_client_closed, std::move(callback));
    } else if (pick_count > 0 || (response_time >= deadline && !response.pick_page().has_more())) {
      callback(response_time, call.read_picks().reads_events()
                                  ? render_event_page(response.pick_page())
                                  : render_pick_page(response.pick_page()));
    } else {
      *call.mutable_read_picks()->mutable_after() = response.pick_page().next();
      poll_picks(ledger, response_time, deadline, std::move(call), is_client_closed,
                 std::move(callback));
    }
  };
  ledger.submit_request(now, std::move(attempt), wait + kLedgerTimeout, std::move(handle_response));
}

Result<> read_feed(ApiHandler& api, bool reads_events, const RouteRequest& request,
                   HttpCallback callback) {
  proto::LedgerRequest call = make_site_request(request);
  proto::ReadPicksRequest& read = *call.mutable_read_picks();
  read.set_reads_events(reads_events);
  RETURN_IF_ERROR(parse_cursor(find_parameter(request, "after").value_or("0"), read));
  const auto limit = read_integer_parameter(request, "limit", 1, SiteHistory::kMaxPageSize);
  RETURN_IF_ERROR(limit);
  read.set_limit(limit->value_or(kDefaultPickPageSize));
  const auto wait = read_number_parameter(request, "wait", 0, kMaxWaitSeconds);
  RETURN_IF_ERROR(wait);
  poll_picks(api.get_ledger(), request.now, request.now + from_seconds(wait->value_or(0)),
             std::move(call), request.http.is_client_closed, std::move(callback));
  return {};
}

Result<> read_counts(ApiHandler& api, const RouteRequest& request, HttpCallback callback) {
  const Result<std::uint32_t> first_day = read_day_parameter(request, "from", 0);
  RETURN_IF_ERROR(first_day);
  const Result<std::uint32_t> last_day =
      read_day_parameter(request, "to", std::numeric_limits<std::uint32_t>::max());
  RETURN_IF_ERROR(last_day);
  if (*first_day > *last_day) {
    return Error{
        fmt::format("from={} is after to={}", format_day(*first_day), format_day(*last_day))};
  }
  proto::LedgerRequest call = make_site_request(request);
  call.mutable_read_counts()->set_first_day(*first_day);
  call.mutable_read_counts()->set_last_day(*last_day);
  const std::optional<std::string_view> zone_name = find_parameter(request, "time_zone");
  if (zone_name) {
    const Result<absl::TimeZone> time_zone = load_time_zone(*zone_name);
    RETURN_IF_ERROR(time_zone);
    encode_time_zone(*time_zone, *call.mutable_read_counts());
  }
  api.call_ledger(request.now, std::move(call), std::move(callback), render_counts);
  return {};
}

}  // namespace

void add_pick_routes(ApiHandler& api) {
  for (const bool reads_events : {false, true}) {
    api.add_route({"GET",
                   reads_events ? "/v1/sites/{site}/events" : "/v1/sites/{site}/picks",
                   ApiRole::kRead,
                   {"after", "limit", "wait"},
                   std::bind_front(read_feed, std::ref(api), reads_events)});
  }
  api.add_route({"GET",
                 "/v1/sites/{site}/counts",
                 ApiRole::kRead,
                 {"from", "to", "time_zone"},
                 bind_api(api, read_counts)});
}

}  // namespace fleetbrain
