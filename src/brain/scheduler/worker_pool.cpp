#include "brain/scheduler/worker_pool.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

#include "protocol/recovery_limit.h"
#include "support/common/check.h"

namespace fleetbrain {
namespace {

// The time of a size far from those that have run is uncertain, and only running it corrects that.
// The size limit therefore assumes a time that is lower by this many standard errors.
constexpr double kExplorationErrorCount = 2;

// A batch that overruns by this fraction of the horizon is overdue. A failover still completes
// before the chunks of its robots expire.
constexpr double kHangFractionOfHorizon = 0.2;
// At any horizon, a longer stall is a hang, so that P4's limit leaves time for a new owner.
constexpr Duration kMaxStallTime = 1s;
// A trial's next request starts within this many horizons of its calibration.
constexpr int kCalibrationHorizonCount = 3;
// How long one robot's timely batch shows what the other robots' inputs should cost.
constexpr Duration kComparisonLifetime = 10s;

}  // namespace

void WorkerPool::update_config(const ClusterConfig& config) {
  horizon_ = config.control.horizon;
  nominal_period_ = from_seconds(1 / config.control.rate_hz);
  // The next chunk starts one period later, or when the next worker has finished.
  const std::int64_t worker_count = std::ssize(workers_);
  max_batch_time_ =
      std::clamp(horizon_ - nominal_period_, horizon_ / 2,
                 std::max(horizon_ / 2, horizon_ * worker_count / (worker_count + 1)));
  configured_batch_size_ = config.policy.max_batch;
  const std::optional<CacheConfig>& cache = config.policy.cache;
  slot_count_ = cache ? std::optional(cache->get_slot_count()) : std::nullopt;
  refresh_model_.set_nominal_fraction(
      cache ? std::min(cache->refresh_rate_hz / config.control.rate_hz, 1.0) : 0);
  update_max_batch_size();
}

void WorkerPool::reset_workers() {
  std::ranges::fill(workers_, Worker{});
  timely_requests_ = {};
  cost_model_ = {};
  update_max_batch_size();
}

void WorkerPool::mark_ready(BrainTime now, std::size_t worker_index, Duration warm_up_time) {
  // A warm-up is not timed, so it shows nothing about the speed of a brain that has run no batch.
  const FinishedRun warm_up{.finish_time = now, .was_timely = cost_model_.has_samples()};
  workers_.at(worker_index) = {.state = WorkerState::kReady,
                               .warm_up_time = warm_up_time,
                               .newest = warm_up,
                               .newest_with_task = warm_up};
}

// The limit is below every hang_timeout, so finish_time is after the start of any detected hang.
// A slow calibration outlasts its trial's request, so it stays valid while other batches run.
bool WorkerPool::has_finished_recently(BrainTime now, const Worker& worker,
                                       const FinishedRun& run) const {
  const bool is_bridged = run.was_calibration && worker.newest.was_timely &&
                          now - run.finish_time < kCalibrationHorizonCount * horizon_;
  return now - (is_bridged ? worker.newest : run).finish_time <
         scale_duration(horizon_, kHangFractionOfHorizon);
}

bool WorkerPool::needs_calibration(BrainTime now, std::size_t worker_index, bool has_task) const {
  const Worker& worker = workers_[worker_index];
  const FinishedRun& run = has_task ? worker.newest_with_task : worker.newest;
  // Whatever has ended another worker may have ended this one too.
  return !has_finished_recently(now, worker, run) || run.finish_time < failure_time_ ||
         (!run.was_timely && !run.was_calibration);
}

std::optional<std::size_t> WorkerPool::find_idle_worker(std::size_t first_index) const {
  if (staged_index_ && !has_affinity() && workers_[*staged_index_].is_ready() &&
      !workers_[*staged_index_].batch) {
    return staged_index_;
  }
  const auto worker = std::find_if(
      workers_.begin() + static_cast<std::ptrdiff_t>(first_index), workers_.end(),
      [](const Worker& candidate) { return candidate.is_ready() && !candidate.batch; });
  return worker != workers_.end() ? std::optional(worker - workers_.begin()) : std::nullopt;
}

std::optional<std::size_t> WorkerPool::find_longest_idle_worker() const {
  const auto get_idle_time = [](const Worker& worker) {
    return worker.state >= WorkerState::kCorrupt && !worker.batch ? worker.newest.finish_time
                                                                  : BrainTime::max();
  };
  const auto worker = std::ranges::min_element(workers_, {}, get_idle_time);
  return get_idle_time(*worker) != BrainTime::max() ? std::optional(worker - workers_.begin())
                                                    : std::nullopt;
}

void WorkerPool::start_batch(BrainTime now, std::size_t worker_index, std::size_t batch_size,
                             std::vector<RequestContext> request_contexts, bool is_trial,
                             bool has_task) {
  // The first batch counts as hung once it has taken longer than any usable batch may.
  const Duration expected_time =
      cost_model_.has_samples()
          ? cost_model_.predict_upper_time(std::max<std::size_t>(batch_size, 1), 3)
          : max_batch_time_ - scale_duration(horizon_, kHangFractionOfHorizon);
  Worker& worker = workers_[worker_index];
  has_task |= std::ranges::any_of(request_contexts, &RequestContext::task_hash);
  const FinishedRun& reference = has_task ? worker.newest_with_task : worker.newest;
  // Until the superseded batch is overdue, the worker's newest batch can precede a slowdown.
  const WorkerBatch* superseded = is_trial ? find_batch(request_contexts[0].robot_key) : nullptr;
  BatchKind kind = request_contexts.empty() ? BatchKind::kCalibration : BatchKind::kShared;
  if (is_trial) {
    const bool has_reference = reference.was_timely &&
                               has_finished_recently(now, worker, reference) &&
                               (superseded == nullptr || superseded->is_overdue());
    kind = has_reference ? BatchKind::kTimedTrial : BatchKind::kTrial;
  }
  for (const RequestContext& request : request_contexts) {
    ++running_counts_[request.robot_key];
  }
  const Duration overrun_limit = scale_duration(horizon_, kHangFractionOfHorizon);
  worker.batch = {.worker_index = worker_index,
                  .size = batch_size,
                  .kind = kind,
                  .has_task = has_task,
                  .start_time = now,
                  .hang_timeout = expected_time + overrun_limit,
                  .late_time = now + (cost_model_.has_samples() ? expected_time : overrun_limit),
                  .restart_time = worker.warm_up_time,
                  .request_contexts = std::move(request_contexts)};
}

void WorkerPool::set_refresh_count(std::size_t worker_index, std::size_t refresh_count) {
  WorkerBatch& batch = *workers_[worker_index].batch;
  batch.refresh_count = refresh_count;
  batch.extra_time = refresh_model_.predict_extra_time(batch.size, refresh_count);
  batch.hang_timeout += batch.extra_time;
  batch.late_time += batch.extra_time;
}

const WorkerBatch* WorkerPool::find_batch(RobotKey robot_key) const {
  if (!running_counts_.contains(robot_key)) {
    return nullptr;
  }
  const WorkerBatch* newest = nullptr;
  for (const Worker& worker : workers_) {
    if (worker.batch && worker.batch->find_request(robot_key) != nullptr &&
        (newest == nullptr || worker.batch->start_time > newest->start_time)) {
      newest = &*worker.batch;
    }
  }
  return newest;
}

bool WorkerPool::blocks_request(const RequestContext& request) const {
  const WorkerBatch* batch = find_batch(request.robot_key);
  if (batch == nullptr || batch->is_trial()) {
    return batch != nullptr;
  }
  if (batch->find_request(request.robot_key)->scene_version != request.scene_version) {
    return request.arrival_time > batch->late_time && !batch->is_overdue();
  }
  // At a long horizon, the trial must show a stall while P4's limit still allows a failover.
  const BrainTime recovery_deadline =
      batch->start_time +
      std::max(kRecoveryTimeLimit - 2 * kMaxRecoveryStep, 3 * batch->hang_timeout);
  // Decided by arrival_time, because the robot of a request that has waited may have another owner.
  return !batch->is_overdue() || request.arrival_time < batch->start_time + batch->hang_timeout ||
         request.arrival_time + nominal_period_ + cost_model_.predict_likely_time(1) +
                 scale_duration(horizon_, kHangFractionOfHorizon) <
             std::min(request.get_coverage_deadline(), recovery_deadline);
}

const WorkerBatch* WorkerPool::detect_overdue_batch(BrainTime now) {
  for (Worker& worker : workers_) {
    if (worker.batch && now - worker.batch->start_time >= worker.batch->hang_timeout &&
        std::exchange(worker.batch->progress, BatchProgress::kOverdue) != BatchProgress::kOverdue) {
      return &*worker.batch;
    }
  }
  return nullptr;
}

BatchVerdict WorkerPool::judge_batch(BrainTime now, const FinishedBatch& batch,
                                     BatchOutcome outcome) const {
  const bool is_paused = batch.progress == BatchProgress::kPaused;
  if (outcome == BatchOutcome::kFailed) {
    // A pause of the process can cause a timeout, but does not make a batch overdue.
    return is_paused || get_state(batch.worker_index) == WorkerState::kDown
               ? BatchVerdict::kInterrupted
               : BatchVerdict::kFailed;
  }
  if (!is_paused && (batch.is_overdue() || is_policy_too_slow())) {
    if (batch.duration > max_batch_time_) {
      return BatchVerdict::kUnusablySlow;
    }
    if (is_outlier(now, batch)) {
      return BatchVerdict::kSlow;
    }
  }
  return batch.duration + batch.pause_time > max_batch_time_ ? BatchVerdict::kInconclusive
                                                             : BatchVerdict::kTimely;
}

FinishedBatch WorkerPool::finish_batch(BrainTime now, std::size_t worker_index,
                                       BatchOutcome outcome, Duration refresh_time) {
  Worker& worker = workers_.at(worker_index);
  CHECK(worker.batch.has_value());
  FinishedBatch batch{*std::exchange(worker.batch, std::nullopt)};
  for (const RequestContext& request : batch.request_contexts) {
    if (const auto entry = running_counts_.find(request.robot_key); --entry->second == 0) {
      running_counts_.erase(entry);
    }
  }
  batch.duration = std::max(now - batch.start_time - batch.pause_time, 0ns);
  batch.progress =
      now - batch.start_time >= batch.hang_timeout ? BatchProgress::kOverdue : batch.progress;
  batch.verdict = judge_batch(now, batch, outcome);
  const bool has_overrun = batch.is_overdue() || is_policy_too_slow();
  if (batch.has_failed()) {
    worker.state = WorkerState::kDown;
    failure_time_ = now;
  }
  // Without a fit, an example input that takes most of hang_timeout suggests a slow worker.
  const bool is_inconclusive =
      batch.size == 0 && !cost_model_.has_samples() && 2 * batch.duration > batch.hang_timeout;
  worker.newest = {
      .finish_time = now,
      .was_timely = !has_overrun && !is_inconclusive &&
                    (batch.pause_time == 0ns || batch.verdict == BatchVerdict::kTimely),
      .was_calibration = batch.request_contexts.empty(),
      .was_overdue = batch.is_overdue()};
  if (batch.has_task) {
    worker.newest_with_task = worker.newest;
  }
  for (Worker& other : workers_) {
    if (worker.newest.was_timely && other.batch && other.batch->is_trial() &&
        other.batch->start_time <= batch.start_time && (batch.has_task || !other.batch->has_task)) {
      other.batch->kind = BatchKind::kTimedTrial;
    }
  }
  if (outcome == BatchOutcome::kComputed && batch.pause_time == 0ns &&
      !(batch.is_too_slow() && batch.kind == BatchKind::kTimedTrial)) {
    if (refresh_model_.is_enabled()) {
      refresh_model_.record_batch(batch.size, batch.refresh_count, refresh_time,
                                  batch.kind == BatchKind::kCalibration);
      batch.extra_time = refresh_model_.predict_extra_time(batch.size, batch.refresh_count);
    }
    // An overestimated slow stage must not make the rest of the batch seem free.
    const Duration mean_batch_time =
        std::max(batch.duration - batch.extra_time, batch.duration - refresh_time);
    batch.has_changed_speed =
        cost_model_.record_batch(batch.size, mean_batch_time, is_shift_urgent(batch));
    update_max_batch_size();
  } else if (batch.size == 0 && batch.duration + batch.pause_time <= max_batch_time_ &&
             is_policy_too_slow()) {
    cost_model_ = {};  // The policy's example input was within the limit: discard the fit.
    update_max_batch_size();
  }
  if (outcome == BatchOutcome::kComputed && !has_overrun) {
    for (const RequestContext& request_context : batch.request_contexts) {
      timely_requests_[request_context.task_hash != 0 ? 1 : 0] = {request_context.robot_key, now};
    }
  }
  return batch;
}

bool WorkerPool::is_shift_urgent(const FinishedBatch& batch) const {
  // The running batches confirm a slowdown if they are late too.
  const BrainTime now = batch.start_time + batch.duration;
  const auto late_count = std::ranges::count_if(workers_, [&](const Worker& worker) {
    return worker.batch && now > worker.batch->late_time;
  });
  if (now > batch.late_time && late_count >= 2 && 2 * late_count >= std::ssize(workers_)) {
    return true;
  }
  // With samples this far apart, chunks would expire before three of them have confirmed a shift.
  const Duration interval = cost_model_.predict_time(batch.size) / std::ssize(workers_);
  return !batch.is_overdue() && 2 * interval > scale_duration(horizon_, kHangFractionOfHorizon);
}

// A policy may skip its model for an idle robot, so only requests of the same kind are compared.
bool WorkerPool::is_outlier(BrainTime now, const WorkerBatch& batch) const {
  return std::ranges::any_of(batch.request_contexts, [&](const RequestContext& request_context) {
    const TimelyRequest& other = timely_requests_[request_context.task_hash != 0 ? 1 : 0];
    return other.robot_key != request_context.robot_key &&
           now < other.finish_time + kComparisonLifetime;
  });
}

bool WorkerPool::is_policy_too_slow() const {
  return cost_model_.predict_likely_time(1) > max_batch_time_;
}

bool WorkerPool::is_stalled(BrainTime now) const {
  const auto overdue_count = std::ranges::count_if(workers_, [&](const Worker& worker) {
    return worker.batch && (worker.batch->is_overdue() ||
                            (worker.newest.was_overdue &&
                             now > worker.batch->late_time + worker.batch->pause_time));
  });
  // One robot's input can stall two batches.
  return overdue_count >=
         std::min<std::ptrdiff_t>(std::ranges::count_if(workers_, &Worker::is_ready), 3);
}

void WorkerPool::exclude_pause(Duration duration) {
  for (Worker& worker : workers_) {
    if (worker.batch) {
      worker.batch->hang_timeout += duration;
      worker.batch->pause_time += duration;
      worker.batch->progress = std::max(worker.batch->progress, BatchProgress::kPaused);
    }
  }
}

std::vector<RequestContext> WorkerPool::list_overdue_requests() const {
  std::vector<RequestContext> requests;
  for (const Worker& worker : workers_) {
    if (worker.batch && worker.batch->is_overdue()) {
      std::ranges::copy(worker.batch->request_contexts, std::back_inserter(requests));
    }
  }
  return requests;
}

std::size_t WorkerPool::count_usable_workers(BrainTime now) const {
  // No worker is usable if a batch of size 1 exceeds the longest usable batch time.
  if (is_policy_too_slow()) {
    return 0;
  }
  const auto is_hung = [&](const Worker& worker) {
    return worker.batch &&
           now - worker.batch->start_time >=
               std::max(worker.batch->hang_timeout,
                        cost_model_.has_samples() ? std::min(horizon_, kMaxStallTime) : 0ns);
  };
  // Without a sample in cost_model_, one hung worker counts for all.
  if (!cost_model_.has_samples() && std::ranges::any_of(workers_, is_hung)) {
    return 0;
  }
  return std::ranges::count_if(
      workers_, [&](const Worker& worker) { return worker.is_ready() && !is_hung(worker); });
}

std::size_t WorkerPool::find_batch_size(Duration max_time) const {
  std::size_t size = max_batch_size_;
  while (size > 1 && cost_model_.predict_likely_time(size) > max_time) {
    --size;
  }
  return cost_model_.find_efficient_size(size);
}

double WorkerPool::compute_throughput_hz(BrainTime now, std::size_t batch_size) const {
  if (!cost_model_.has_samples()) {
    return 0;
  }
  return std::min(driver_limits_.capacity_hz,
                  static_cast<double>(count_usable_workers(now) * batch_size) /
                      to_seconds(cost_model_.predict_mean_time(batch_size)));
}

double WorkerPool::compute_capacity_hz(BrainTime now) const {
  return compute_throughput_hz(now, find_batch_size(Duration::max()));
}

double WorkerPool::compute_capacity_hz(BrainTime now, double rate_hz) const {
  return std::min(driver_limits_.get_request_capacity_hz(),
                  compute_throughput_hz(now, find_batch_size(from_seconds(1 / rate_hz))));
}

double WorkerPool::compute_nominal_capacity_hz(BrainTime now) const {
  return std::min(
      static_cast<double>(get_max_robot_count(now)) / to_seconds(nominal_period_),
      compute_throughput_hz(now, find_batch_size(std::max(
                                     nominal_period_ * (has_affinity() ? 1 : std::ssize(workers_)),
                                     2 * cost_model_.predict_time(0)))));
}

double WorkerPool::compute_proven_capacity_hz(BrainTime now) const {
  return std::min(compute_nominal_capacity_hz(now), static_cast<double>(count_usable_workers(now)) *
                                                        cost_model_.compute_proven_throughput_hz());
}

Duration WorkerPool::get_comparable_call_time(BrainTime now) const {
  const bool is_extrapolated =
      cost_model_.is_measured(1) && !cost_model_.is_measured(max_batch_size_);
  const bool has_other_limit = slot_count_ || count_usable_workers(now) < workers_.size() ||
                               compute_capacity_hz(now) >= driver_limits_.capacity_hz;
  return is_extrapolated && !has_other_limit ? cost_model_.predict_time(1) : 0ns;
}

BrainTime WorkerPool::predict_free_time(BrainTime now, double deviation_count) const {
  BrainTime free_time = BrainTime::max();
  for (const Worker& worker : workers_) {
    if (worker.is_ready() && !worker.batch) {
      return now;
    }
    if (worker.is_ready() && !worker.batch->is_overdue()) {
      free_time = std::min(free_time,
                           worker.batch->start_time + worker.batch->extra_time +
                               cost_model_.predict_upper_time(worker.batch->size, deviation_count));
    }
  }
  return std::max(free_time, now);
}

std::vector<std::size_t> WorkerPool::sort_workers_by_free_time() const {
  std::vector<std::size_t> indices(workers_.size());
  std::iota(indices.begin(), indices.end(), 0);
  std::ranges::stable_sort(indices, {}, [&](std::size_t index) {
    const auto& batch = workers_[index].batch;
    if (!workers_[index].is_ready() || (batch && batch->is_overdue())) {
      return BrainTime::max();
    }
    return batch ? batch->start_time + cost_model_.predict_time(batch->size)
                 : BrainTime::min() + (index == staged_index_ ? 0ns : 1ns);
  });
  return indices;
}

// The number of robots that keep their coverage is the throughput times the longest period, which
// is horizon - hold time. Time beyond half of the horizon is reserved for retries, and not counted.
void WorkerPool::update_max_batch_size() {
  double best_robot_count = 0;
  const std::size_t size_limit = std::min(configured_batch_size_, driver_limits_.max_batch_size);
  max_batch_size_ = cost_model_.has_samples() ? 1 : size_limit;
  for (std::size_t size = size_limit; size > 0 && cost_model_.has_samples(); --size) {
    const Duration batch_time = scale_duration(
        cost_model_.predict_likely_time(size),
        std::exp(-kExplorationErrorCount * cost_model_.compute_relative_error(size)));
    const Duration hold_time = batch_time + batch_time / 2;
    const Duration period =
        batch_time <= horizon_ / 2 ? std::min(horizon_ - hold_time, horizon_ / 2) : 0ns;
    const double robot_count =
        static_cast<double>(size) * to_seconds(period) / to_seconds(batch_time + 1ns);
    if (robot_count > best_robot_count) {
      best_robot_count = robot_count;
      max_batch_size_ = size;
    }
    if (period == horizon_ / 2) {
      break;
    }
  }
}

}  // namespace fleetbrain
