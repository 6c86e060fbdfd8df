#pragma once

#include <cstdint>
#include <initializer_list>

#include "sim/scenario/scenario.h"
#include "support/common/random.h"

namespace fleetbrain::sim {

// The scenario that generate_scenario is building, with the random stream of one generator stage.
class ScenarioDraft {
 public:
  // `scenario` must outlive the draft.
  ScenarioDraft(Scenario& scenario, std::uint64_t stream)
      : random_(scenario.seed, stream), scenario_(scenario) {}

  Scenario& get_scenario() { return scenario_; }

  template <typename Value>
  Value draw_choice(std::initializer_list<Value> values) {
    return values.begin()[random_.draw_index(values.size())];
  }
  bool draw_bernoulli(double probability) { return random_.draw_bernoulli(probability); }
  // Both bounds are inclusive.
  std::uint32_t draw_integer(std::size_t low, std::size_t high) {
    return static_cast<std::uint32_t>(low + random_.draw_index(high - low + 1));
  }
  Duration draw_milliseconds(std::uint32_t low, std::uint32_t high) {
    return draw_integer(1000 * low, 1000 * high) * 1us;
  }
  // Half of the faults fire while the cluster is still reacting to an earlier one.
  Duration draw_fault_time();
  FaultTarget draw_target(FaultKind fault_kind);

 protected:
  Random random_;
  Scenario& scenario_;
};

}  // namespace fleetbrain::sim
