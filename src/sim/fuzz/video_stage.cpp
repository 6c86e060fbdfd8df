#include "sim/fuzz/video_stage.h"

namespace fleetbrain::sim {

void draw_video(ScenarioDraft& draft) {
  if (!draft.draw_bernoulli(0.2)) {
    return;
  }
  Scenario& scenario = draft.get_scenario();
  ControlSettings& control = scenario.control;
  control.codec = Codec::kVideo;
  control.inter_frame_ratio = draft.draw_choice({0.05, 0.25, 0.5});
  std::uint32_t& picture_count = scenario.virtual_time.pictures_per_brain;
  picture_count = draft.draw_choice({0U, 3U, picture_count, picture_count, picture_count});
  if (draft.draw_bernoulli(0.3)) {
    control.min_observation_bytes = control.get_min_observation_bytes();
    control.observation_bytes = std::max(control.observation_bytes, 20'000U);
  }
}

}  // namespace fleetbrain::sim
