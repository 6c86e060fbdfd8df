#include "policy/simulated/batch_delay.h"

#include <algorithm>
#include <cmath>

namespace fleetbrain {
namespace {

double draw_jitter_factor(const SimulatedPolicyConfig& config, Random& random) {
  const double sigma = config.jitter_sigma;
  return std::exp(sigma * random.draw_normal() - sigma * sigma / 2);
}

}  // namespace

Duration draw_batch_delay(const SimulatedPolicyConfig& config, std::size_t batch_size,
                          Random& random) {
  const Duration mean =
      config.get_mean_batch_time(std::max(static_cast<std::uint32_t>(batch_size), 1U));
  const double jitter_factor = draw_jitter_factor(config, random);
  const Duration stall = random.draw_bernoulli(config.stall_probability) ? config.stall : 0ns;
  return scale_duration(mean, jitter_factor) + stall;
}

Duration draw_refresh_delay(const SimulatedPolicyConfig& config, std::size_t refresh_count,
                            Random& random) {
  return refresh_count > 0
             ? scale_duration(config.get_mean_refresh_time(static_cast<double>(refresh_count)),
                              draw_jitter_factor(config, random))
             : 0ns;
}

SimulatedPolicyConfig scale_batch_delay(SimulatedPolicyConfig config, double factor) {
  config.batch_base = scale_duration(config.batch_base, factor);
  config.per_robot = scale_duration(config.per_robot, factor);
  config.refresh_base = scale_duration(config.refresh_base, factor);
  config.refresh_per_robot = scale_duration(config.refresh_per_robot, factor);
  config.stall = scale_duration(config.stall, factor);
  for (auto& [size, time] : config.batch_times) {
    time = scale_duration(time, factor);
  }
  return config;
}

}  // namespace fleetbrain
