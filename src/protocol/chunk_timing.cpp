#include "protocol/chunk_timing.h"

#include <algorithm>
#include <cmath>
#include <cstring>

#include "protocol/keys.h"

namespace fleetbrain {
namespace {

constexpr Duration kMinCodedDuration = 100us;
constexpr DurationCode kZeroCode = 1;
constexpr DurationCode kMinDurationCode = 2;
constexpr float kCodesPerDoubling = 16;
constexpr int kMaxTraceOwnerCount = 4;
constexpr std::string_view kEllipsis = "...";

}  // namespace

DurationCode encode_duration(std::optional<Duration> duration) {
  if (!duration || *duration < kMinCodedDuration) {
    return duration ? kZeroCode : 0;
  }
  const float ratio =
      static_cast<float>(duration->count()) / static_cast<float>(kMinCodedDuration.count());
  return static_cast<DurationCode>(
      std::min(kMinDurationCode + std::lround(kCodesPerDoubling * std::log2(ratio)), 255L));
}

std::optional<Duration> decode_duration(DurationCode code) {
  static const std::array<Duration, 256> durations = [] {
    std::array<Duration, 256> table{};
    for (std::size_t index = kMinDurationCode; index < table.size(); ++index) {
      table[index] = scale_duration(
          kMinCodedDuration,
          std::exp2(static_cast<double>(index - kMinDurationCode) / double{kCodesPerDoubling}));
    }
    return table;
  }();
  return code == 0 ? std::nullopt : std::optional(durations[code]);
}

std::uint32_t pack_robot_parts(const ChunkParts<DurationCode>& codes) {
  std::uint32_t entry = 0;
  for (std::size_t index = 0; index < kRobotParts.size(); ++index) {
    entry |= std::uint32_t{codes[kRobotParts[index]]} << (8 * index);
  }
  return entry;
}

std::optional<Duration> get_quantile(const proto::TimingSummary& summary, ChunkPart part,
                                     std::size_t percentile) {
  const std::size_t index =
      static_cast<std::size_t>(part) * kTimingPercentiles.size() +
      (std::ranges::find(kTimingPercentiles, percentile) - kTimingPercentiles.begin());
  return index < summary.quantiles().size()
             ? decode_duration(static_cast<DurationCode>(summary.quantiles()[index]))
             : std::nullopt;
}

void limit_trace_size(proto::AttemptTrace& trace) {
  auto& versions = *trace.mutable_model_versions();
  while (trace.ByteSizeLong() > kMaxTraceBytes && !versions.empty()) {
    std::string& version = *std::ranges::max_element(versions, {}, &std::string::size);
    if (version.size() <= kEllipsis.size() + 1) {
      versions.Clear();
      return;
    }
    // Versions differ at their start or at their end.
    version.replace((version.size() - kEllipsis.size()) / 2, kEllipsis.size() + 1, kEllipsis);
  }
}

void add_trace_owner(BrainId brain_id, proto::AttemptTrace& trace) {
  if (!trace.owner_ids().empty() && *trace.owner_ids().rbegin() == brain_id.value) {
    return;
  }
  if (trace.owner_ids_size() == kMaxTraceOwnerCount) {
    trace.mutable_owner_ids()->RemoveLast();
    trace.set_omitted_owner_count(trace.omitted_owner_count() + 1);
  }
  trace.add_owner_ids(brain_id.value);
}

std::uint32_t hash_model_version(std::string_view model_version) {
  std::uint32_t hash = 0;
  if (!model_version.empty()) {
    std::memcpy(&hash, derive_key({}, "model version", model_version).data(), sizeof(hash));
  }
  return hash;
}

}  // namespace fleetbrain
