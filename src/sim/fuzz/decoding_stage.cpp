#include "sim/fuzz/decoding_stage.h"

#include "sim/fuzz/timing_stage.h"

namespace fleetbrain::sim {

void draw_decoding(ScenarioDraft& draft) {
  Scenario& scenario = draft.get_scenario();
  if (!draft.draw_bernoulli(0.2)) {
    return;
  }
  const VirtualSettings original = scenario.virtual_time;
  VirtualSettings& settings = scenario.virtual_time;
  settings.decoder_count = draft.draw_choice({2, 2, 4, 10});
  settings.decoding_time = draft.draw_choice<Duration>({1ms, 4ms, 15ms, 40ms});
  settings.decoded_requests_per_worker =
      draft.draw_choice({scenario.policy.max_batch, settings.decoded_requests_per_worker});
  if (!has_feasible_timing(scenario)) {
    settings = original;
  }
}

}  // namespace fleetbrain::sim
