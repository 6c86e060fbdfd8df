#pragma once

#include <span>
#include <string>
#include <string_view>

#include "config/cluster_config.h"
#include "fleetbrain/policy.h"
#include "policy/python/batch_stager.h"

// The messages between a brain and fleetbrain.policy, whose side is python/fleetbrain/policy/.
// Each request gets one reply. A message is
//   version u32 | data size u32 | header size u32 | data | header
// where the header is a JSON object that refers to arrays in the data by their byte offset.
// Each side ignores unknown keys, so a brain and a worker may be of different releases.
//
// A worker that can map shared buffers lists those that it retains in each reply. A batch may then
// have its arrays in one of the others, whose descriptor comes with the first message that uses it.
namespace fleetbrain::python_protocol {

inline constexpr std::size_t kPrefixBytes = 12;
// The header that a worker sends after each batch size of its warm-up, before the reply.
inline constexpr std::string_view kProgressHeader = R"({"type": "progress"})";
// The header with which a worker asks for the running batch again, without a shared buffer.
inline constexpr std::string_view kResendHeader = R"({"type": "resend"})";

struct MessageSizes {
  std::size_t data_bytes = 0;
  std::size_t header_bytes = 0;
};

// Each replaces the content of `message`, and reuses its memory.
void encode_warm_up(const ClusterConfig& config, Duration batch_timeout, std::string& message);
// Lists the inputs in the order of `input_indices`. Without a `staged_batch`, it holds all arrays.
void encode_batch(std::span<const PolicyInput> inputs, std::span<const std::size_t> input_indices,
                  const StagedBatch* staged_batch, std::string& message);

Result<MessageSizes> decode_prefix(std::string_view prefix);
// The reply to a warm-up has no chunk. Returns the buffers that the brain must not write.
Result<BufferSet> decode_reply(std::string_view data, std::string_view header,
                               std::span<const JointSpecification> joints,
                               std::span<const PolicyInput> inputs,
                               std::span<const std::size_t> input_indices,
                               std::span<PolicyChunk> chunks, std::vector<InputFault>& faults);

}  // namespace fleetbrain::python_protocol
