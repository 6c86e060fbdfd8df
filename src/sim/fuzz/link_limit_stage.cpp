#include "sim/fuzz/link_limit_stage.h"

namespace fleetbrain::sim {
namespace {

// Requests of the minimum size at the nominal rate fit, so P4 applies in full.
void draw_permanent_policer(ScenarioDraft& draft) {
  constexpr double kOtherBytesPerRequest = 2000;  // Headers, motion, probes and ledger calls.
  Scenario& scenario = draft.get_scenario();
  const double request_bytes =
      1.15 * scenario.control.get_min_observation_bytes() + kOtherBytesPerRequest;
  WifiSettings& wifi = scenario.wifi;
  wifi.policer_mbit_s = draft.draw_choice({1.2, 3.0}) * 8e-6 * request_bytes *
                        std::max(scenario.control.rate_hz, 5.0);
  wifi.policer_burst_bytes =
      static_cast<std::uint32_t>(draft.draw_choice({1.0, 4.0}) * request_bytes);
}

Fault draw_limit_fault(ScenarioDraft& draft) {
  const Scenario& scenario = draft.get_scenario();
  Fault fault{.at = draft.draw_fault_time(),
              .kind = FaultKind::kWifiDegrade,
              .site = draft.draw_integer(0, scenario.sites.size() - 1),
              .duration = draft.draw_milliseconds(1, draft.draw_choice({1500, 6000})),
              .wifi = scenario.wifi};
  if (draft.draw_bernoulli(0.5)) {
    fault.wifi.mtu = draft.draw_choice({256, 576, 1000});
  } else {
    fault.wifi.policer_mbit_s = draft.draw_choice({0.002, 0.02, 0.2});
    fault.wifi.policer_burst_bytes = draft.draw_choice({1500, 15'000});
  }
  return fault;
}

}  // namespace

void draw_link_limits(ScenarioDraft& draft) {
  Scenario& scenario = draft.get_scenario();
  // The other seeds have only task faults, under which the checker is stricter.
  if (!scenario.virtual_time.skips_infeasible_faults || !draft.draw_bernoulli(0.08)) {
    return;
  }
  if (draft.draw_bernoulli(0.5)) {
    scenario.control.min_observation_bytes = scenario.control.get_min_observation_bytes();
    scenario.control.observation_bytes = std::max(scenario.control.observation_bytes, 20'000U);
  }
  if (draft.draw_bernoulli(0.5)) {
    draw_permanent_policer(draft);
  }
  for (std::uint32_t count = draft.draw_integer(1, 3); count > 0; --count) {
    scenario.faults.push_back(draw_limit_fault(draft));
  }
}

}  // namespace fleetbrain::sim
