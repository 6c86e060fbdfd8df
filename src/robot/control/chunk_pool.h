#pragma once

#include <atomic>
#include <bit>
#include <cstdint>
#include <vector>

#include "fleetbrain/motion.h"
#include "fleetbrain/policy_outputs.h"
#include "robot/control/epoch_fence.h"
#include "support/common/prefetch.h"

namespace fleetbrain {

// Numbers the attempts that one RobotCore has accepted; 0 means none.
using AttemptNumber = Identifier<struct AttemptNumberTag, std::uint32_t>;

// The robot's own record of a request, which decides when the answering chunk may run.
struct ChunkHeader {
  PlanSequence sequence;
  Lease lease;
  RobotTime observation_time;
  RobotTime start_time;
  RobotTime expiry_time;
  std::uint64_t scene_version = 0;
  AttemptNumber permitted_attempt;  // The attempt whose permit the request announced.
  Duration motion_lag{};            // TickGrid::get_lag, as the committed motion assumes it.
  Duration trimmed_time{};          // The trajectory's offset at start_time.
  AttemptNumber attempt{};          // The attempt that was open at the request.
};

struct Chunk {
  ChunkHeader header;
  Trajectory trajectory;  // With velocities.
  std::vector<OutputSeries> outputs{};
};

// Fixed set of chunk buffers. The session fills a free one and publishes it; from then on both
// threads may read it until the tick releases it. Every operation is wait-free.
class ChunkPool {
 public:
  // Bit i stands for slot i.
  using SlotMask = std::uint64_t;
  static constexpr std::size_t kMaxSlotCount = 64;

  explicit ChunkPool(std::size_t slot_count) : chunks_(slot_count) {}

  // Session thread. Returns nullptr if every slot is published.
  Chunk* find_free_chunk() noexcept {
    const auto index = static_cast<std::size_t>(std::countr_one(get_published_slots()));
    return index < chunks_.size() ? &chunks_[index] : nullptr;
  }
  void publish_chunk(const Chunk& chunk) noexcept {
    published_slots_.fetch_or(get_slot(chunk), std::memory_order_release);
  }

  // Tick thread.
  void release_slots(SlotMask slots) noexcept {
    published_slots_.fetch_and(~slots, std::memory_order_release);
  }

  // Either thread.
  [[nodiscard]] SlotMask get_published_slots() const noexcept {
    return published_slots_.load(std::memory_order_acquire);
  }
  [[nodiscard]] SlotMask get_slot(const Chunk& chunk) const noexcept {
    return SlotMask{1} << (&chunk - chunks_.data());
  }
  template <typename Visitor>
  void visit_chunks(SlotMask slots, const Visitor& visitor) const noexcept {
    for (; slots != 0; slots &= slots - 1) {
      visitor(chunks_[std::countr_zero(slots)]);
    }
  }
  [[gnu::always_inline]] void prefetch_buffers() const noexcept {
    for (SlotMask slots = get_published_slots(); slots != 0; slots &= slots - 1) {
      const Chunk& chunk = chunks_[std::countr_zero(slots)];
      prefetch_object(chunk);
      prefetch_elements(chunk.trajectory.positions);
      prefetch_elements(chunk.trajectory.velocities);
    }
  }

 private:
  std::atomic<SlotMask> published_slots_ = 0;
  std::vector<Chunk> chunks_;
};

}  // namespace fleetbrain
