#pragma once

#include <cstdint>

namespace fleetbrain {

// Compares the fates of the probes that owner and standby got in the same rounds. A loss on the
// robot's own link hits both alike, so a lasting difference is the fault of one path.
class ProbeLossRecord {
 public:
  // `round` exceeds that of the previous call. `has_both_probes` means that both brains got one.
  void record_round(std::uint32_t round, bool has_both_probes);
  void record_reply(std::uint32_t round, bool is_from_standby);

  // Only rounds count that both brains have answered a later one of, so silence is no loss.
  [[nodiscard]] bool is_owner_lossier() const;

 private:
  std::uint32_t newest_round_ = 0;
  // Bit 0 of each stands for newest_round_.
  std::uint32_t probed_mask_ = 0;
  std::uint32_t owner_reply_mask_ = 0;
  std::uint32_t standby_reply_mask_ = 0;
};

}  // namespace fleetbrain
