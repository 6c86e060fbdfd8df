#include "sim/fuzz/contention_stage.h"

namespace fleetbrain::sim {
namespace {

void draw_cell(ScenarioDraft& draft, WifiSettings& wifi) {
  wifi.model = WifiModel::kContention;
  wifi.mcs = draft.draw_choice({0, 0, 2, 7});
  wifi.spatial_streams = draft.draw_choice({1, 1, 2});
  wifi.use_rts = draft.draw_bernoulli(0.3);
  wifi.slow_station_fraction = draft.draw_choice({0.0, 0.0, 0.5});
}

}  // namespace

void draw_contention(ScenarioDraft& draft) {
  if (!draft.draw_bernoulli(0.1)) {
    return;
  }
  Scenario& scenario = draft.get_scenario();
  draw_cell(draft, scenario.wifi);
  for (Fault& fault : scenario.faults) {
    // A fault that limits the rate switches to the queue model.
    if (fault.kind == FaultKind::kWifiDegrade && !fault.wifi.has_limited_airtime()) {
      draw_cell(draft, fault.wifi);
    }
  }
  if (draft.draw_bernoulli(0.4)) {
    scenario.control.min_observation_bytes = scenario.control.get_min_observation_bytes();
    scenario.control.observation_bytes = draft.draw_choice({30'000, 120'000});
  }
}

}  // namespace fleetbrain::sim
