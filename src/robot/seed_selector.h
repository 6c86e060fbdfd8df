#pragma once

#include <cstdint>
#include <vector>

#include "common/endpoint.h"
#include "fleetbrain/time.h"

namespace fleetbrain {

// Rotates through the seed brains, and skips those that are silent while others answer probes.
class SeedSelector {
 public:
  // `endpoints` is not empty.
  SeedSelector(std::vector<Endpoint> endpoints, std::uint64_t first_index);

  [[nodiscard]] const Endpoint& get_endpoint() const { return endpoints_[index_]; }
  void select_next_seed(RobotTime now);
  // The selected seed and the next few.
  [[nodiscard]] std::vector<Endpoint> list_probe_targets() const;
  // Selects `source` if the selected seed is silent. Returns false unless `source` is a seed.
  bool record_answer(RobotTime now, const Endpoint& source);

 private:
  std::vector<Endpoint> endpoints_;
  std::vector<RobotTime> answer_expiries_;
  std::size_t index_;
};

}  // namespace fleetbrain
