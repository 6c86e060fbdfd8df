#include "ledger/leader/pool_rollout.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>

#include "ledger/leader/canary_analysis.h"
#include "ledger/state/model_records.h"
#include "protocol/rollout_order.h"
#include "protocol/sync_delays.h"
#include "support/common/random.h"

namespace fleetbrain {
namespace {

using Status = proto::ModelStatus;

constexpr Duration kOnlineTimeout = 3 * kSyncInterval;
// Until a new leader has heard from every robot and brain.
constexpr Duration kDiscoveryTime = 3 * kSyncInterval / 2;
// Until the sites that share the brains have stated whether they are ready.
constexpr Duration kMinStageDuration = 1s;
// The brains of one version take more than their share of the robots only up to this load, and only
// by this factor, because idle robots have less demand than they will have.
constexpr double kMaxVersionLoad = 0.85;
constexpr double kMaxShareFactor = 4;
// Up to this fraction of the brains, the old version can take over all robots of the new one.
constexpr double kMaxCanaryFraction = 0.5;
constexpr std::uint64_t kMinSlowdownBatchCount = 20;
// A version that picks half of its items starts with this many failures once in 30,000 rollouts.
constexpr std::uint64_t kMaxInitialFailureCount = 15;
// Two robots can have bad inputs that end while the robots move.
constexpr std::uint64_t kMinRegressionCount = 3;
// A smaller slowdown can come from the error of the cost model.
constexpr double kMinOverloadSlowdown = 1.05;

std::size_t count_serving_brains(const std::vector<RolloutBrain>& brains,
                                 const std::string& version) {
  return std::ranges::count_if(
      brains, [&](const RolloutBrain& brain) { return brain.serves_version(version); });
}

// Of two middle values, the lower one.
double find_lower_median(std::vector<double> values) {
  const auto median = values.begin() + (std::ssize(values) - 1) / 2;
  std::ranges::nth_element(values, median);
  return *median;
}

}  // namespace

std::optional<proto::Rollout> PoolRollout::update_plan(BrainTime now, const proto::PoolModel& model,
                                                       const std::vector<RolloutBrain>& brains,
                                                       const ControlConfig& control) {
  if (now - start_time_ < kDiscoveryTime) {
    return std::nullopt;
  }
  if (!is_planned(model.rollout())) {
    if (!is_same_rollout(rollout_, model.rollout())) {
      slowdown_.reset();
      refused_attempts_.clear();
      regression_count_ = 0;
    }
    rollout_ = model.rollout();
    stage_start_time_.reset();
  }
  const bool is_unproven = rollout_.stage_index() == 0 && rollout_.min_attempt_count() > 0 &&
                           get_version_counts(model, rollout_.new_version()).picked_count() == 0;
  if (std::exchange(is_unproven_, is_unproven) && !is_unproven &&
      get_stage_fraction() > kMaxCanaryFraction) {
    stage_start_time_.reset();
  }
  std::erase_if(sync_times_,
                [&](const auto& entry) { return now - entry.second >= kOnlineTimeout; });
  listed_robots_.clear();
  for (const proto::Rollout::Robot& robot : rollout_.robots()) {
    if (robot.site_id() == site_id_.value && sync_times_.contains(RobotId{robot.robot_id()})) {
      listed_robots_.insert(RobotId{robot.robot_id()});
    }
  }
  const std::size_t suspicion_count = collect_suspicions(now, brains, control.horizon);
  switches_.update_orders(now, rollout_, brains, count_stage_brains(brains.size()), control);
  choose_canaries(brains, control);
  const auto old_count = count_serving_brains(brains, rollout_.old_version());
  is_canary_ = !is_rollout_complete(rollout_) && old_count > 0 &&
               (is_unproven_ || count_serving_brains(brains, rollout_.new_version()) <= old_count);
  const auto unsettled_count = std::ranges::count_if(brains, [&](const RolloutBrain& brain) {
    return brain.is_changing() || brain.report.model_version() != get_stable_version(rollout_);
  });
  if (!is_rollout_running(rollout_)) {
    unsettled_count == 0
        ? set_wait(Status::WAIT_NONE, "")
        : set_wait(Status::WAIT_BRAINS, fmt::format("{} brains to change to version {}",
                                                    unsettled_count, get_stable_version(rollout_)));
    return std::nullopt;
  }
  proto::Rollout next = rollout_;
  if (const std::string reason = judge_version(model, brains); !reason.empty()) {
    next.set_stop_reason(fmt::format("version {} {}", rollout_.new_version(), reason));
    return next;
  }
  // One robot's input reaches one canary, because its standby has the old version.
  if (suspicion_count > 1) {
    next.set_stop_reason(suspicion_);
    next.set_aborts_attempts(true);
    return next;
  }
  if (suspicion_count > 0) {
    stage_start_time_.reset();
    set_wait(Status::WAIT_BRAINS, fmt::format("version {} to run the same inputs: {}",
                                              rollout_.old_version(), suspicion_));
    return std::nullopt;
  }
  next.set_stage_index(rollout_.stage_index() + 1);
  return check_stage(now, model, brains) ? std::optional(next) : std::nullopt;
}

std::size_t PoolRollout::collect_suspicions(BrainTime now, const std::vector<RolloutBrain>& brains,
                                            Duration horizon) {
  std::size_t count = 0;
  const std::string previous_suspicion = std::exchange(suspicion_, {});
  for (const RolloutBrain& brain : brains) {
    if (const proto::ModelReport& report = brain.report.model();
        !report.suspicion().empty() && is_same_rollout(report.rollout(), rollout_)) {
      suspicion_ = report.suspicion();
      listed_robots_.clear();
      ++count;
    }
  }
  if (suspicion_ != previous_suspicion) {
    service_start_time_ = count > 0 ? now + horizon : BrainTime::max();
    served_robots_.clear();
  }
  return count;
}

void PoolRollout::record_service(BrainTime now, RobotId robot_id, const std::string& version,
                                 std::uint64_t attempt) {
  const auto refusal = refused_attempts_.extract(robot_id);
  if (version != rollout_.old_version()) {
    return;
  }
  regression_count_ += refusal && refusal.mapped() == attempt ? 1 : 0;
  if (now >= service_start_time_) {
    served_robots_.insert(robot_id);
  }
}

void PoolRollout::record_refusal(RobotId robot_id, const std::string& version,
                                 std::uint64_t attempt) {
  if (version == rollout_.new_version() && attempt != 0) {
    refused_attempts_[robot_id] = attempt;
  } else if (version == rollout_.old_version()) {
    refused_attempts_.erase(robot_id);
  }
}

void PoolRollout::set_wait(Status::Wait wait, std::string description) {
  const std::string& obstacle = switches_.get_obstacle();
  const bool is_blocked = wait == Status::WAIT_BRAINS && !obstacle.empty();
  wait_ = is_blocked ? Status::WAIT_OBSTACLE : wait;
  wait_description_ = is_blocked ? description + ", but " + obstacle : std::move(description);
}

bool PoolRollout::is_planned(const proto::Rollout& rollout) const {
  return !is_more_advanced(rollout, rollout_);
}

bool PoolRollout::is_aborted(const std::string& version, bool is_refused) const {
  // The next rollout can start while brains still have the version of a stopped one.
  return (version == rollout_.new_version() && rollout_.aborts_attempts()) ||
         (is_refused && !version.empty() && version != rollout_.old_version() &&
          (is_canary_ || is_rollout_stopped(rollout_)));
}

std::uint64_t PoolRollout::hash_robot(RobotId robot_id) const {
  return Random(rollout_.id(), robot_id.value)();
}

double PoolRollout::get_stage_fraction() const {
  if (!is_rollout_running(rollout_) || !suspicion_.empty()) {
    return is_rollout_complete(rollout_) ? 1 : 0;
  }
  return rollout_.stages(static_cast<int>(rollout_.stage_index())).percent() / 100.0;
}

std::size_t PoolRollout::count_stage_brains(std::size_t brain_count) const {
  const double listed_fraction = static_cast<double>(listed_robots_.size()) /
                                 static_cast<double>(std::max<std::size_t>(sync_times_.size(), 1));
  // A version that never works then meets its first task as a canary.
  const double max_fraction = is_unproven_ && brain_count > 1 ? kMaxCanaryFraction : 1;
  const double stage_fraction = std::min(get_stage_fraction(), max_fraction);
  const double fraction = std::max(stage_fraction, std::min(listed_fraction, max_fraction));
  if (fraction <= 0 || stage_fraction >= 1 || brain_count == 0) {
    return fraction > 0 ? brain_count : 0;
  }
  // With two, a canary's standby has its version too.
  const auto count =
      static_cast<std::size_t>(std::ceil(fraction * static_cast<double>(brain_count) - 1e-9));
  return std::min(std::max(count, std::min<std::size_t>(brain_count / 2, 2)),
                  fraction <= kMaxCanaryFraction ? brain_count / 2 : brain_count - 1);
}

// The canaries follow the brains: neither version gets more robots than its brains carry.
void PoolRollout::choose_canaries(const std::vector<RolloutBrain>& brains,
                                  const ControlConfig& control) {
  double demand_hz = 0;
  double capacity_hz = 0;
  double serving_count = 0;
  double measured_count = 0;
  for (const RolloutBrain& brain : brains) {
    demand_hz += brain.report.demand_hz();
    if (brain.report.can_serve() && !brain.is_changing()) {
      ++serving_count;
      measured_count += brain.report.capacity_hz() > 0 ? 1 : 0;
      capacity_hz += brain.report.capacity_hz();
    }
  }
  // A brain that has just loaded its model has not measured its capacity.
  const double mean_hz = measured_count > 0 ? capacity_hz / measured_count : 1;
  capacity_hz = mean_hz * serving_count;
  double new_hz = 0;
  for (const RolloutBrain& brain : brains) {
    if (brain.serves_version(rollout_.new_version())) {
      new_hz += brain.report.capacity_hz() > 0 ? brain.report.capacity_hz() : mean_hz;
    }
  }
  has_new_brain_ = new_hz > 0;
  has_old_brain_ = count_serving_brains(brains, rollout_.old_version()) > 0;
  const double new_share = has_new_brain_ ? std::min(new_hz / capacity_hz, 1.0) : 0;
  // Only a shortage gives further robots a version that has failed, or that is for listed ones.
  const bool is_restricted =
      rollout_.aborts_attempts() || (is_rollout_running(rollout_) && get_stage_fraction() == 0);
  const double max_load = is_restricted ? get_max_tolerable_load(control) : kMaxVersionLoad;
  const double factor =
      std::clamp(max_load * capacity_hz / std::max(demand_hz, 1e-9), 1.0, kMaxShareFactor);
  const double fraction =
      std::max(std::min(get_stage_fraction(), new_share * factor), 1 - (1 - new_share) * factor);
  const auto count = static_cast<std::ptrdiff_t>(
      std::ceil(fraction * static_cast<double>(sync_times_.size()) - 1e-6));
  if (fraction >= 1 || count <= 0) {
    max_canary_hash_ = fraction >= 1 ? std::optional(UINT64_MAX) : std::nullopt;
    return;
  }
  std::vector<std::uint64_t> hashes;
  hashes.reserve(sync_times_.size());
  for (const auto& [robot_id, time] : sync_times_) {
    hashes.push_back(hash_robot(robot_id));
  }
  std::ranges::nth_element(hashes, hashes.begin() + count - 1);
  max_canary_hash_ = hashes[count - 1];
}

std::string PoolRollout::get_robot_version(RobotId robot_id) const {
  const bool is_canary = (max_canary_hash_ && hash_robot(robot_id) <= *max_canary_hash_) ||
                         (is_rollout_running(rollout_) && listed_robots_.contains(robot_id));
  if (is_canary && has_new_brain_) {
    return rollout_.new_version();
  }
  return get_old_version();
}

std::string PoolRollout::judge_version(const proto::PoolModel& model,
                                       const std::vector<RolloutBrain>& brains) {
  const proto::VersionCounts& baseline = get_version_counts(model, rollout_.old_version());
  proto::VersionCounts candidate = get_version_counts(model, rollout_.new_version());
  if (regression_count_ >= kMinRegressionCount && regression_count_ > candidate.picked_count()) {
    return fmt::format("had no usable chunk in {} attempts that version {} then served",
                       regression_count_, rollout_.old_version());
  }
  // The ledger counts an attempt that has run both versions for neither.
  candidate.set_failed_count(candidate.failed_count() + regression_count_);
  // A small fleet can have too few attempts of the old version for a comparison.
  const bool never_picks = candidate.picked_count() == 0 &&
                           candidate.failed_count() >= kMaxInitialFailureCount &&
                           baseline.failed_count() <= baseline.picked_count();
  if (never_picks || has_higher_failure_rate(baseline, candidate)) {
    return fmt::format("failed {} of {} attempts, and version {} {} of {}",
                       candidate.failed_count(), count_attempts(candidate), rollout_.old_version(),
                       baseline.failed_count(), count_attempts(baseline));
  }
  const double max_ratio = 1 + rollout_.max_slowdown_percent() / 100.0;
  if (compute_min_cycle_ratio(baseline, candidate) > max_ratio) {
    return fmt::format("takes {:.0f}% longer for a pick",
                       100 * (estimate_cycle_ratio(baseline, candidate)->value - 1));
  }
  // By the median, so that one throttled brain among several stops no version.
  std::vector<double> slowdowns;
  std::vector<double> bounds;
  std::vector<double> capacities_hz;
  double demand_hz = 0;
  for (const RolloutBrain& brain : brains) {
    demand_hz += brain.report.demand_hz();
    if (const proto::ModelReport& report = brain.report.model();
        brain.serves_version(rollout_.new_version()) &&
        report.batch_count() >= kMinSlowdownBatchCount) {
      slowdowns.push_back(
          std::exp(report.log_slowdown_sum() / static_cast<double>(report.batch_count())));
      bounds.push_back(compute_min_slowdown(report.batch_count(), report.log_slowdown_sum()));
      capacities_hz.push_back(brain.report.capacity_hz());
    }
  }
  if (bounds.empty()) {
    return {};
  }
  slowdown_ = find_lower_median(slowdowns);
  const double min_slowdown = find_lower_median(bounds);
  if (min_slowdown > max_ratio) {
    return fmt::format("takes {:.0f}% longer for a batch", 100 * (*slowdown_ - 1));
  }
  const double final_load =
      demand_hz / (find_lower_median(capacities_hz) * static_cast<double>(brains.size()));
  return min_slowdown > kMinOverloadSlowdown && final_load > 1 && final_load <= *slowdown_
             ? fmt::format("would raise the pool's load from {:.0f}% to {:.0f}%; add brains",
                           100 * final_load / *slowdown_, 100 * final_load)
             : "";
}

bool PoolRollout::check_stage(BrainTime now, const proto::PoolModel& model,
                              const std::vector<RolloutBrain>& brains) {
  const std::string& version = rollout_.new_version();
  const std::size_t needed_count = count_stage_brains(brains.size());
  const auto loaded_count =
      static_cast<std::size_t>(std::ranges::count_if(brains, [&](const RolloutBrain& brain) {
        return !brain.is_changing() && brain.report.model_version() == version;
      }));
  if (loaded_count >= needed_count && (has_new_brain_ || needed_count == 0) && !stage_start_time_) {
    stage_start_time_ = now;
  }
  const Duration duration =
      std::max<Duration>(rollout_.stage_duration_ms() * 1ms, kMinStageDuration);
  const std::uint64_t end_count = model.stage_start_attempt_count() + rollout_.min_attempt_count();
  const std::uint64_t attempt_count = count_attempts(get_version_counts(model, version));
  const bool has_canary = get_stage_fraction() > 0 ? !sync_times_.empty() : !listed_robots_.empty();
  if (!stage_start_time_) {
    set_wait(Status::WAIT_BRAINS, fmt::format("{} of {} brains to load version {}",
                                              needed_count - std::min(loaded_count, needed_count),
                                              needed_count, version));
  } else if (now < *stage_start_time_ + duration) {
    set_wait(Status::WAIT_DURATION,
             fmt::format("{:.0f} s more in this stage",
                         std::ceil(to_seconds(*stage_start_time_ + duration - now))));
  } else if (has_canary && attempt_count < end_count) {
    set_wait(Status::WAIT_ATTEMPTS,
             fmt::format("{} more attempts of version {}", end_count - attempt_count, version));
  } else if (attempt_count > 0 && get_version_counts(model, version).picked_count() == 0) {
    set_wait(Status::WAIT_ATTEMPTS,
             fmt::format("a first pick of version {}, which has failed {} attempts", version,
                         attempt_count));
  } else if (rollout_.stages(static_cast<int>(rollout_.stage_index())).needs_approval()) {
    set_wait(Status::WAIT_APPROVAL, "`fleetbrain model approve`");
  } else if (attempt_count < end_count) {
    set_wait(Status::WAIT_OTHER_SITE,
             "a site with canaries that shares its brains, or for `fleetbrain model approve`");
  } else {
    set_wait(Status::WAIT_OTHER_SITE, "the sites that share its brains");
    return std::ranges::none_of(brains, [](const RolloutBrain& brain) {
      return brain.report.model().is_other_site_waiting();
    });
  }
  return false;
}

void PoolRollout::fill_directive(const proto::Rollout& rollout, const proto::LoadReport& report,
                                 proto::ModelDirective& directive) const {
  *directive.mutable_rollout() = rollout;
  directive.set_is_waiting(!is_planned(rollout) ||
                           (wait_ != Status::WAIT_NONE && wait_ < Status::WAIT_OTHER_SITE));
  // A new leader assumes so, because no robot may be blamed for a canary's failure.
  directive.set_is_canary(is_canary_ || !is_same_rollout(rollout, rollout_));
  if (is_planned(rollout)) {
    directive.set_target_version(switches_.get_target_version(BrainId{report.brain_id()}));
  }
  for (const proto::Rollout::Robot& robot : report.model().suspects()) {
    if (robot.site_id() == site_id_.value && served_robots_.contains(RobotId{robot.robot_id()})) {
      directive.add_served_suspect_ids(robot.robot_id());
    }
  }
}

void PoolRollout::describe_progress(const proto::Rollout& rollout,
                                    proto::ModelStatus& status) const {
  status.set_wait(is_planned(rollout) ? wait_ : Status::WAIT_BRAINS);
  status.set_wait_description(is_planned(rollout) ? wait_description_ : "the brains' reports");
  if (slowdown_) {
    status.set_slowdown_percent(static_cast<float>(100 * (*slowdown_ - 1)));
  }
}

}  // namespace fleetbrain
