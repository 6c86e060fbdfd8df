#include "cli/due_time.h"

#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>
#include <fmt/core.h>

#include <algorithm>
#include <optional>
#include <vector>

#include "api/strict_json.h"
#include "api/time_zone.h"
#include "support/common/check.h"
#include "support/common/text.h"

namespace fleetbrain {
namespace {

std::optional<absl::Time> parse_time_in_zone(const std::string& pattern, const std::string& text,
                                             absl::TimeZone zone) {
  // absl's %Y consumes every digit, so it needs a width before another number.
  const std::string bounded_pattern = absl::StrReplaceAll(pattern, {{"%Y%", "%E4Y%"}});
  absl::Time time;
  return absl::ParseTime(bounded_pattern, text, zone, &time, /*err=*/nullptr) ? std::optional(time)
                                                                              : std::nullopt;
}

// Counts the conversions in `pattern` that end in one of `letters`, after any flags and modifiers.
int count_conversions(std::string_view pattern, std::string_view letters) {
  int count = 0;
  for (std::size_t index = 0;; ++index) {
    index = pattern.find('%', index);
    if (index != std::string_view::npos) {
      index = pattern.find_first_not_of("EO*-_^#0123456789", index + 1);
    }
    if (index == std::string_view::npos) {
      return count;
    }
    count += letters.find(pattern[index]) != std::string_view::npos ? 1 : 0;
  }
}

// absl::ParseTime takes missing fields from 1970-01-01, and parses some fields without using them.
Result<> check_date_pattern(const std::string& pattern) {
  const auto make_error = [&](std::string_view cause) {
    return Error{fmt::format("--date-format {} {}", quote_value(pattern), cause)};
  };
  const auto has_field = [&](const char* field) { return absl::StrContains(pattern, field); };
  if (has_field("%Z")) {
    return make_error("has %Z, but a zone's abbreviation is ambiguous; use %z or --time-zone");
  }
  if (has_field("%p") && !has_field("%I") && !has_field("%l")) {
    return make_error("has %p, which needs the hour as %I");
  }
  // Each field, with the conversions that set it. The last one would override the others.
  for (const auto& [field, letters] : {std::pair{"month %m", "mbBhFDcxs"},
                                       {"year %Y", "YyFDcxs"},
                                       {"day %d", "deFDcxs"},
                                       {"hour %H", "HIklRTrcXs"},
                                       {"minute %M", "MRTrcXs"},
                                       {"second %S", "STrcXs"}}) {
    if (count_conversions(pattern, letters) > 1) {
      return make_error(
          has_field("%s")
              ? "has %s, the seconds since 1970, with other fields; the second is %S"
              : fmt::format("has the {} twice; the month is %m, and the minute is %M", field));
    }
  }
  const absl::TimeZone utc = absl::UTCTimeZone();
  const absl::CivilSecond probe(2031, 11, 23, 14, 35, 46);
  const auto time =
      parse_time_in_zone(pattern, absl::FormatTime(pattern, absl::FromCivil(probe, utc), utc), utc);
  const absl::CivilSecond parsed = absl::ToCivilSecond(time.value_or(absl::UnixEpoch()), utc);
  if (parsed != probe && parsed != absl::CivilMinute(probe) && parsed != absl::CivilHour(probe) &&
      parsed != absl::CivilDay(probe)) {
    return make_error("must have the year, the month and the day, and an hour as %H or %I with %p");
  }
  return {};
}

// For a `text` without a UTC offset, which reads as `local_time`.
Result<> check_local_time(const std::string& text, const TimeFormat& format, absl::TimeZone zone,
                          absl::CivilSecond local_time) {
  const auto make_error = [&](std::string_view cause) {
    return Error{fmt::format("the due time {} {}", quote_value(text), cause)};
  };
  if (format.time_zone.empty()) {
    return make_error("has no UTC offset; pass --time-zone");
  }
  const absl::TimeZone::TimeInfo instants = zone.At(local_time);
  if (instants.kind != absl::TimeZone::TimeInfo::UNIQUE) {
    return make_error("is skipped or repeated by a clock change in " + format.time_zone +
                      "; give it a UTC offset");
  }
  const bool names_utc =
      text.ends_with('Z') || absl::StrContains(text, "UTC") || absl::StrContains(text, "GMT");
  if (names_utc && zone.At(instants.pre).offset != 0) {
    return make_error("is in UTC, but --time-zone is " + format.time_zone);
  }
  return {};
}

// True for 14:00-16:00, whose end reads as a UTC offset. With seconds or a T, the text is ISO 8601,
// and counts as a range only if no time zone has that offset. No offset has seconds.
bool may_be_time_range(std::string_view text) {
  constexpr int kMaxNegativeOffsetHours = 12;
  const std::size_t colon = text.find(':');
  const std::size_t dash = text.find('-', colon);
  if (dash == std::string_view::npos) {
    return false;
  }
  const bool has_seconds = text.find(':', colon + 1) < dash;
  return (!has_seconds && text.find_first_of("Tt") == std::string_view::npos) ||
         std::ranges::count(text.substr(dash), ':') > 1 ||
         parse_integer<int>(text.substr(dash + 1, 2)).value_or(0) > kMaxNegativeOffsetHours;
}

}  // namespace

Result<std::string> convert_due_time(const std::string& text, const TimeFormat& format) {
  const absl::TimeZone utc = absl::UTCTimeZone();
  const Result<absl::TimeZone> zone =
      format.time_zone.empty() ? utc : load_time_zone(format.time_zone);
  RETURN_IF_ERROR(zone);
  std::vector<std::string> patterns = {"%E4Y-%m-%d%ET%H:%M:%E*S%Ez", "%E4Y-%m-%d %H:%M:%E*S%Ez",
                                       "%E4Y-%m-%d%ET%H:%M%Ez",      "%E4Y-%m-%d %H:%M%Ez",
                                       "%E4Y-%m-%d%ET%H:%M:%E*S",    "%E4Y-%m-%d %H:%M:%E*S",
                                       "%E4Y-%m-%d%ET%H:%M",         "%E4Y-%m-%d %H:%M"};
  if (!format.pattern.empty()) {
    RETURN_IF_ERROR(check_date_pattern(format.pattern));
    patterns = {format.pattern};
  }
  for (const std::string& pattern : patterns) {
    const auto time = parse_time_in_zone(pattern, text, *zone);
    const auto utc_time = parse_time_in_zone(pattern, text, utc);
    if (!time || !utc_time) {
      continue;
    }
    if (format.pattern.empty() && may_be_time_range(text)) {
      return Error{
          fmt::format("the due time {} can be a time range; give one time, and a negative UTC "
                      "offset as in 2027-01-31T14:00-05:00",
                      quote_value(text))};
    }
    // A time with its own offset is the same in every zone.
    if (utc_time != parse_time_in_zone(pattern, text, absl::FixedTimeZone(3600))) {
      RETURN_IF_ERROR(check_local_time(text, format, *zone, absl::ToCivilSecond(*utc_time, utc)));
    }
    return absl::FormatTime(absl::RFC3339_full, *time, utc);
  }
  return Error{fmt::format(
      "the due time {} does not match \"{}\"; pass a --date-format such as \"%d.%m.%Y %H:%M\"",
      quote_value(text), format.pattern.empty() ? "%Y-%m-%d %H:%M" : format.pattern)};
}

}  // namespace fleetbrain
