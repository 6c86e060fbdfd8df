#pragma once

#include <array>
#include <map>
#include <string>
#include <vector>

#include "sim/checker/histogram.h"
#include "sim/checker/report.h"

namespace fleetbrain::sim {

// The parts of a chunk's life, and the phases in which many robots wait for cloud control.
enum class TimePart : std::uint8_t {
  // In the order of ChunkTimingEvent::parts_us.
  kActiveCapture,
  kActiveUplink,
  kActiveDecoding,
  kActiveQueue,
  kActiveModel,
  kActiveDownlink,
  kActiveLatency,
  kActiveStartWait,
  kIdleLatency,
  kIdleStartWait,
  kActiveChunkInterval,
  kFallback,
  kFirstGrant,
  kFirstChunk,
  kLinkRecovery,
  kKillFailover,
  kPauseFailover,
  kPartitionFailover,
  kWanFailover,
  kPreemptionFailover,
  kBrainJoin,
  kCount,
};

// Collects the samples of a TimeBudget. The result does not depend on their order.
class TimeBudgetTotals {
 public:
  // `subject` names the robot or brain.
  void add_sample(TimePart part, Duration duration, const std::string& subject);
  // Records a chunk that has run. `latency` is absent outside the measured time and for a held one.
  void add_brain_chunk(std::uint32_t brain, Duration start_time, std::optional<Duration> latency);
  void add_robot_latencies(std::string robot, const CoarseHistogram& latencies);
  void merge_from(const TimeBudgetTotals& other);

  // Absent if no robot has run a chunk of the brain.
  [[nodiscard]] std::optional<Duration> find_first_chunk_time(std::uint32_t brain) const;
  [[nodiscard]] TimeBudget make_budget() const;

 private:
  struct Part {
    Histogram durations;
    std::pair<Duration, std::string> last{Duration::min(), ""};
  };
  struct Brain {
    CoarseHistogram latencies;
    Duration first_chunk_time = Duration::max();
  };

  std::array<Part, static_cast<std::size_t>(TimePart::kCount)> parts_;
  std::map<std::uint32_t, Brain> brains_;
  std::vector<SlowSubject> robots_;
};

}  // namespace fleetbrain::sim
