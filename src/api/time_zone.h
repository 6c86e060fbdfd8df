#pragma once

#include <absl/time/time.h>

#include <string_view>

#include "fleetbrain/result.h"
#include "proto/task.pb.h"

namespace fleetbrain {

// `name` is that of the IANA database. The first call for a name reads its file.
Result<absl::TimeZone> load_time_zone(std::string_view name);

// Sets request.time_zone(), so that the leader needs no database.
void encode_time_zone(absl::TimeZone time_zone, proto::ReadCountsRequest& request);

}  // namespace fleetbrain
