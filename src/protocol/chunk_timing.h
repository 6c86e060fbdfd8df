#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string_view>

#include "fleetbrain/identifiers.h"
#include "fleetbrain/time.h"
#include "proto/robot_ledger.pb.h"

// The parts of a chunk's time, and their compact form on the wire and in the ledger.
namespace fleetbrain {

// The order is part of the stored format.
enum class ChunkPart : std::uint8_t {
  kCapture,  // With the encoding of images.
  kUplink,
  kDecoding,
  kQueue,
  kModel,
  kDownlink,
  kStartWait,
  kLatency,  // The sum of the parts up to kDownlink.
};
inline constexpr auto kChunkPartNames = std::to_array<std::string_view>(
    {"capture", "uplink", "decoding", "queue", "model", "downlink", "start_wait", "latency"});
inline constexpr std::size_t kChunkPartCount = kChunkPartNames.size();

template <typename Value>
struct ChunkParts {
  Value& operator[](ChunkPart part) { return values[static_cast<std::size_t>(part)]; }
  const Value& operator[](ChunkPart part) const { return values[static_cast<std::size_t>(part)]; }

  std::array<Value, kChunkPartCount> values{};
};

// A held chunk, and one of a brain before release 0.5.0, lack kDecoding, kQueue and kModel.
using ChunkTiming = ChunkParts<std::optional<Duration>>;

// A duration from 0.1 ms to 5.7 s, to within 2.2%. A shorter one is 0, and a longer one 5.7 s.
// Codes have the order of their durations, and code 0 stands for std::nullopt.
using DurationCode = std::uint8_t;
DurationCode encode_duration(std::optional<Duration> duration);
std::optional<Duration> decode_duration(DurationCode code);

// An entry of ChunkRequest.chunk_timings holds these parts, which a brain cannot measure.
inline constexpr std::array kRobotParts = {ChunkPart::kCapture, ChunkPart::kUplink,
                                           ChunkPart::kDownlink, ChunkPart::kStartWait};
inline constexpr int kMaxReportedChunkCount = 4;  // Of one request.
std::uint32_t pack_robot_parts(const ChunkParts<DurationCode>& codes);
// Returns the code of kRobotParts[index].
constexpr DurationCode unpack_robot_part(std::uint32_t entry, std::size_t index) {
  return static_cast<DurationCode>(entry >> (8 * index));
}

// TimingSummary.quantiles has a code for each of these of the first part, then of the second, etc.
inline constexpr std::array<std::size_t, 4> kTimingPercentiles = {50, 90, 99, 100};
inline constexpr std::size_t kQuantileCodeCount = kChunkPartCount * kTimingPercentiles.size();
// Requires a `percentile` of kTimingPercentiles. std::nullopt if no chunk had the part.
std::optional<Duration> get_quantile(const proto::TimingSummary& summary, ChunkPart part,
                                     std::size_t percentile);

// Of an AttemptTrace. With its tag and its length, it takes under 100 bytes of a task's record.
inline constexpr std::size_t kMaxTraceBytes = 96;
// Abbreviates the model versions until the trace fits. The ledger's stored bytes depend on it.
void limit_trace_size(proto::AttemptTrace& trace);
// Appends the brain unless it is the newest owner already.
void add_trace_owner(BrainId brain_id, proto::AttemptTrace& trace);

// 0 for an empty version.
std::uint32_t hash_model_version(std::string_view model_version);

}  // namespace fleetbrain
