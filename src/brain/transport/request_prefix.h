#pragma once

#include <string_view>

#include "proto/robot_packet.pb.h"

namespace fleetbrain {

// Parses the complete fields of the chunk request in `prefix`, the start of an encoded
// UplinkMessage. A task that `prefix` truncates is present but empty. Returns false if the message
// is not a chunk request, or is malformed.
bool parse_request_prefix(std::string_view prefix, proto::ChunkRequest& request);

}  // namespace fleetbrain
