#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "fleetbrain/time.h"
#include "support/common/endpoint.h"

namespace fleetbrain {

// Chooses the seed brains that a robot probes and calls. Probes find the seeds that the robot can
// reach. Calls rotate through those, because one of them may be cut off from the ledger.
class SeedSelector {
 public:
  // Between rounds of probes.
  static constexpr Duration kMinProbeInterval = 150ms;

  // `endpoints` is not empty.
  SeedSelector(std::vector<Endpoint> endpoints, std::uint64_t first_index);

  // Adds or replaces the one seed outside the home zone. It is called only if no other one answers.
  void set_remote_seed(const Endpoint& endpoint);

  // The seed that was called least recently, of those that answer.
  const Endpoint& select_call_target();
  // Starts a round of probes. Returns the next few seeds, or none if the last round is recent.
  std::vector<Endpoint> select_probe_targets(RobotTime now, Duration min_interval = {});
  // The seed that answered last if that was recent, and otherwise each seed in turn. It is one of
  // `excluded` only for lack of another.
  const Endpoint& select_reference_brain(RobotTime now, std::span<const Endpoint> excluded = {});
  // Returns false unless `source` is a seed.
  bool record_reply(RobotTime now, const Endpoint& source);
  // Discards the brain's earlier replies.
  void record_silence(const Endpoint& endpoint);

  // `index` is taken modulo the number of seeds.
  [[nodiscard]] const Endpoint& get_seed(std::size_t index) const {
    return seeds_[index % seeds_.size()].endpoint;
  }

 private:
  struct Seed {
    Endpoint endpoint;
    RobotTime reply_time = RobotTime::min();
    std::uint64_t call_number = 0;
    bool is_remote = false;
  };

  [[nodiscard]] const Seed& find_reference_brain() const;

  std::vector<Seed> seeds_;
  std::uint64_t call_count_ = 0;
  std::size_t probe_index_ = 0;
  std::size_t reference_index_ = 0;
  RobotTime probe_time_ = RobotTime::min();  // Of the newest round.
};

}  // namespace fleetbrain
