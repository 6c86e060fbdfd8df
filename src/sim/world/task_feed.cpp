#include "sim/world/task_feed.h"

#include <algorithm>
#include <cmath>

#include "sim/world/random_streams.h"

namespace fleetbrain::sim {

TaskFeed::TaskFeed(const Scenario& scenario, std::uint32_t site)
    : settings_(scenario.tasks),
      random_(make_random(scenario.seed, RandomStream::kTaskFeed, site)) {
  add_robots(scenario.sites[site].robot_count);
}

void TaskFeed::add_robots(std::uint32_t robot_count) {
  for (std::uint32_t index = 0; index < robot_count; ++index) {
    const auto rank = static_cast<double>(cumulative_weights_.size() + 1);
    const double total = cumulative_weights_.empty() ? 0 : cumulative_weights_.back();
    cumulative_weights_.push_back(total + std::pow(rank, -settings_.zipf_exponent));
  }
}

// Draws arrivals at the highest rate to come, and thins them to the rate of their time.
std::optional<Duration> TaskFeed::draw_interval(Duration previous_time) {
  constexpr double kMaxIntervalSeconds = 1e8;  // Keeps sums of times within a Duration.
  const double rate_hz =
      settings_.per_robot_hour * static_cast<double>(cumulative_weights_.size()) / 3600;
  for (Duration time = previous_time;;) {
    const double max_factor = load_.get_max_factor(time);
    if (rate_hz * max_factor <= 0) {
      return std::nullopt;
    }
    time += from_seconds(
        std::min(random_.draw_exponential(1 / (rate_hz * max_factor)), kMaxIntervalSeconds));
    const double factor = load_.get_factor(time);
    if (factor >= max_factor || random_.draw_bernoulli(factor / max_factor)) {
      return time - previous_time;
    }
  }
}

FeedTask TaskFeed::draw_task() {
  FeedTask task;
  if (random_.draw_bernoulli(settings_.pinned_fraction) && !cumulative_weights_.empty()) {
    const double weight = random_.draw_fraction() * cumulative_weights_.back();
    task.pinned_robot_id = static_cast<std::uint32_t>(
        std::ranges::lower_bound(cumulative_weights_, weight) - cumulative_weights_.begin());
  }
  if (random_.draw_bernoulli(settings_.resubmit_fraction)) {
    // The resubmission can find the task in any state, `picked` included.
    task.resubmit_delay = random_.draw_duration(0s, 2 * settings_.pick_duration);
  }
  return task;
}

}  // namespace fleetbrain::sim
