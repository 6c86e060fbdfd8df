#include "api/time_zone.h"

#include <fmt/core.h>

#include <algorithm>
#include <filesystem>

#include "api/strict_json.h"

namespace fleetbrain {

Result<absl::TimeZone> load_time_zone(std::string_view name) {
  const auto is_name_byte = [](unsigned char byte) {
    return std::isalnum(byte) != 0 || byte == '/' || byte == '_' || byte == '+' || byte == '-';
  };
  // The library opens any path, and caches every name for good, even one that it cannot load.
  const std::string path = fmt::format("/usr/share/zoneinfo/{}", name);
  absl::TimeZone time_zone;
  std::error_code error;
  if (!std::ranges::all_of(name, is_name_byte) || path.find("//") != std::string::npos ||
      !std::filesystem::is_regular_file(path, error) || !absl::LoadTimeZone(path, &time_zone)) {
    return Error{
        fmt::format("time_zone must be a case-sensitive IANA name such as Europe/Berlin, got {}",
                    quote_value(name))};
  }
  return time_zone;
}

void encode_time_zone(absl::TimeZone time_zone, proto::ReadCountsRequest& request) {
  const absl::CivilSecond end(2100);
  absl::TimeZone::CivilTransition transition;
  for (absl::Time time = absl::UnixEpoch();;) {
    proto::UtcOffset& offset = *request.add_time_zone();
    offset.set_start_time_s(absl::ToUnixSeconds(time));
    offset.set_offset_s(time_zone.At(time).offset);
    if (!time_zone.NextTransition(time, &transition) || transition.from >= end) {
      return;
    }
    time = absl::FromCivil(transition.from, absl::UTCTimeZone()) - absl::Seconds(offset.offset_s());
  }
}

}  // namespace fleetbrain
