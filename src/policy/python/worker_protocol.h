#pragma once

#include <span>
#include <string>
#include <string_view>

#include "config/cluster_config.h"
#include "fleetbrain/policy.h"

// The messages between a brain and fleetbrain.policy, whose side is python/fleetbrain/policy/.
// Each request gets one reply. A message is
//   version u32 | data size u32 | header size u32 | data | header
// where the header is a JSON object that refers to arrays in the data by their byte offset.
// Each side ignores unknown keys, so a brain and a worker may be of different releases.
namespace fleetbrain::python_protocol {

inline constexpr std::size_t kPrefixBytes = 12;
// The header that a worker sends after each batch size of its warm-up, before the reply.
inline constexpr std::string_view kProgressHeader = R"({"type": "progress"})";

struct MessageSizes {
  std::size_t data_bytes = 0;
  std::size_t header_bytes = 0;
};

// Each replaces the content of `message`, and reuses its memory.
void encode_warm_up(const ClusterConfig& config, Duration batch_timeout, std::string& message);
void encode_batch(std::span<const PolicyInput> inputs, std::string& message);

Result<MessageSizes> decode_prefix(std::string_view prefix);
// The reply to a warm-up has no chunk.
Result<> decode_reply(std::string_view data, std::string_view header, std::size_t joint_count,
                      std::span<Trajectory> chunks, std::vector<InputFault>& faults);

}  // namespace fleetbrain::python_protocol
