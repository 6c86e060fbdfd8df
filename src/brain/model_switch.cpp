#include "brain/model_switch.h"

#include <ranges>

#include "brain/shutdown_sequence.h"
#include "ledger/placement/site_subset.h"
#include "protocol/rollout_order.h"

namespace fleetbrain {
namespace {

// A draining brain gets no new grant, so it resumes soon once no leader vouches for the others.
constexpr Duration kOrderLifetime = 3 * kLoadReportInterval;
// Outlasts an election, so that no site advances past one that has lost its leader for a moment.
constexpr Duration kDirectiveLifetime = 5s;
// An attempt can wait for a person. Its robot then moves to its standby.
constexpr Duration kRetirementTimeout = 60s;
// Until the leaders know of a retirement, and the tasks that they assigned before have arrived.
constexpr Duration kAssignmentDelay = 4 * kLoadReportInterval;
// With four horizons: a failover, a trial that hangs until its timeout, and the relay of its
// result.
constexpr Duration kVerdictTimeout = 8s;
// Until a quarantine has reached this brain through a leader.
constexpr Duration kQuarantineRelayDelay = 4 * kLoadReportInterval;
// Robots that have not left by then have no other brain.
constexpr Duration kModelDrainTimeout = 20s;
constexpr Duration kLoadRetryDelay = 60s;
constexpr std::size_t kMaxModelErrorBytes = 400;

}  // namespace

void ModelSwitch::update_config(const PolicyConfig& policy, Duration horizon) {
  horizon_ = horizon;
  const auto names = std::views::keys(policy.versions);
  declared_versions_ = {names.begin(), names.end()};
  if (version_.empty()) {
    version_ = policy.model_version;
  }
  if (failed_version_.empty()) {
    report_.clear_obstacle();
  }
}

void ModelSwitch::handle_directive(BrainTime now, SiteId site_id,
                                   const proto::ModelDirective& directive) {
  directives_[site_id] = {directive, now};
  if (!is_same_rollout(directive.rollout(), report_.rollout()) &&
      is_more_advanced(directive.rollout(), report_.rollout())) {
    failed_version_.clear();
    report_.clear_obstacle();
    end_suspicion();
  }
  if (is_more_advanced(directive.rollout(), report_.rollout())) {
    *report_.mutable_rollout() = directive.rollout();
  }
  if (auto& suspects = *report_.mutable_suspects(); suspicion_ && !suspects.empty()) {
    const auto is_served = [&](const proto::Rollout::Robot& robot) {
      return robot.site_id() == site_id.value &&
             std::ranges::count(directive.served_suspect_ids(), robot.robot_id()) > 0;
    };
    suspects.erase(std::remove_if(suspects.begin(), suspects.end(), is_served), suspects.end());
    if (suspects.empty()) {
      suspicion_->deadline = std::min(suspicion_->deadline, now + kQuarantineRelayDelay);
    }
  }
  if (!directive.target_version().empty() &&
      !is_more_advanced(report_.rollout(), directive.rollout())) {
    follow_order(now, directive.target_version());
  }
}

void ModelSwitch::follow_order(BrainTime now, const std::string& version) {
  if (version == report_.target_version()) {
    order_expiry_ = std::max(order_expiry_, now + kOrderLifetime);
  } else if (!declared_versions_.contains(version)) {
    report_.set_obstacle("its configuration file does not declare version " + version);
  } else if (phase_ == Phase::kServing && version != version_ && version != failed_version_ &&
             !suspicion_) {
    task_time_ = now;
    report_.set_target_version(version);
    order_expiry_ = now + kOrderLifetime;
    enter_phase(now, Phase::kRetiring);
  }
}

bool ModelSwitch::is_canary() const {
  return has_rollout() && version_ == report_.rollout().new_version() && is_on_trial();
}

bool ModelSwitch::is_on_trial() const {
  const proto::Rollout& rollout = report_.rollout();
  return !is_rollout_complete(rollout) &&
         std::ranges::any_of(std::views::values(directives_), [&](const SiteDirective& site) {
           return is_same_rollout(site.directive.rollout(), rollout) && site.directive.is_canary();
         });
}

std::string ModelSwitch::describe_fault(const std::string& description) const {
  return "on brain " + std::to_string(brain_id_.value) + ", version " + version_ + " " +
         description.substr(0, kMaxModelErrorBytes);
}

void ModelSwitch::stop_rollout(const std::string& reason, bool aborts_attempts) {
  if (proto::Rollout& rollout = *report_.mutable_rollout(); is_rollout_running(rollout)) {
    rollout.set_stop_reason(reason);
    rollout.set_aborts_attempts(aborts_attempts);
  }
}

// Once the new version has most robots, one bad input could take it from every brain in turn. Only
// a canary therefore returns without an order.
void ModelSwitch::record_fault(BrainTime now, const ModelFault& fault) {
  const proto::Rollout& rollout = report_.rollout();
  if (!has_rollout() || version_ != rollout.new_version() ||
      std::ranges::any_of(fault.requests, is_input_at_fault_)) {
    return;
  }
  if (fault.requests.empty() && !fault.is_stall) {
    stop_rollout(describe_fault(fault.description), /*aborts_attempts=*/is_canary());
  } else if (!is_canary() && !fault.is_stall) {
    stop_rollout(describe_fault(fault.description), /*aborts_attempts=*/false);
  } else if (!suspicion_ || (suspicion_->fault.is_stall && !fault.is_stall)) {
    suspicion_ = {fault, now + kVerdictTimeout + 4 * horizon_};
    report_.set_suspicion(describe_fault(fault.description));
    report_.clear_suspects();
    for (const RequestContext& request : fault.requests) {
      proto::Rollout::Robot& robot = *report_.add_suspects();
      robot.set_site_id(get_site_id(request.robot_key).value);
      robot.set_robot_id(get_robot_id(request.robot_key).value);
    }
  }
  if (is_canary() && phase_ <= Phase::kDraining &&
      declared_versions_.contains(rollout.old_version())) {
    report_.set_target_version(rollout.old_version());
    order_expiry_ = BrainTime::max();
    enter_phase(now, Phase::kDraining);
  }
}

void ModelSwitch::judge_suspicion(BrainTime now, const ModelUsage& usage) {
  const ModelFault& fault = suspicion_->fault;
  const bool is_rare_stall = fault.is_stall && !usage.has_hung_batch && !usage.stalls_too_often;
  if (is_rare_stall || std::ranges::any_of(fault.requests, is_input_at_fault_)) {
    if (phase_ == Phase::kDraining && order_expiry_ == BrainTime::max() &&
        is_rollout_running(report_.rollout())) {
      finish_change(now);
    }
  } else if (now >= suspicion_->deadline) {
    stop_rollout(report_.suspicion(), /*aborts_attempts=*/is_on_trial());
  } else if (is_rollout_running(report_.rollout())) {
    return;
  }
  end_suspicion();
}

void ModelSwitch::end_suspicion() {
  suspicion_.reset();
  report_.clear_suspicion();
  report_.clear_suspects();
}

void ModelSwitch::record_worker_failure(BrainTime now, const std::string& error) {
  if (phase_ != Phase::kLoading) {
    return record_fault(now, {"failed: " + error});
  }
  if (fallback_version_.empty()) {
    return finish_change(now);
  }
  if (version_ == report_.rollout().new_version()) {
    stop_rollout(describe_fault("did not load: " + error), /*aborts_attempts=*/false);
  }
  report_.set_obstacle("version " + version_ +
                       " did not load: " + error.substr(0, kMaxModelErrorBytes));
  failed_version_ = version_;
  failure_expiry_ = now + kLoadRetryDelay;
  report_.set_target_version(fallback_version_);
  enter_phase(now, Phase::kUnloading);
}

void ModelSwitch::set_slowdown(std::uint64_t batch_count, double log_slowdown_sum) {
  report_.set_batch_count(batch_count);
  report_.set_log_slowdown_sum(log_slowdown_sum);
}

void ModelSwitch::enter_phase(BrainTime now, Phase phase) {
  phase_time_ = std::exchange(phase_, phase) == phase ? phase_time_ : now;
}

void ModelSwitch::finish_change(BrainTime now) {
  report_.clear_target_version();
  enter_phase(now, Phase::kServing);
}

bool ModelSwitch::advance_phase(BrainTime now, const ModelUsage& usage) {
  const proto::Rollout& rollout = report_.rollout();
  if (!failed_version_.empty() && now >= failure_expiry_) {
    failed_version_.clear();
    report_.clear_obstacle();
  }
  if (suspicion_) {
    judge_suspicion(now, usage);
  }
  task_time_ = usage.has_task ? now : task_time_;
  // The file can name a version that a rollout has replaced.
  if (const std::string& stable_version = get_stable_version(rollout);
      !std::exchange(has_checked_start_version_, true) && !usage.has_served &&
      version_ != stable_version && declared_versions_.contains(stable_version)) {
    report_.set_target_version(stable_version);
    enter_phase(now, Phase::kUnloading);
  }
  const bool is_ordered = order_expiry_ != BrainTime::max();
  const Duration age = now - phase_time_;
  if (phase_ == Phase::kRetiring || phase_ == Phase::kDraining) {
    if (now >= order_expiry_ ||
        (phase_ == Phase::kDraining && is_ordered && age >= kModelDrainTimeout)) {
      finish_change(now);
    } else if (phase_ == Phase::kRetiring) {
      enter_phase(now, now - task_time_ >= kAssignmentDelay || age >= kRetirementTimeout
                           ? Phase::kDraining
                           : phase_);
    } else if (age >= ShutdownSequence::kMinDrainTime && (usage.robot_count == 0 || !is_ordered)) {
      enter_phase(now, Phase::kUnloading);
    }
  }
  // A warm-up of a version whose rollout has stopped can take minutes.
  if (phase_ == Phase::kLoading && is_rollout_stopped(rollout) &&
      version_ == rollout.new_version() && fallback_version_ == rollout.old_version() &&
      !usage.is_loaded) {
    report_.set_target_version(fallback_version_);
    enter_phase(now, Phase::kUnloading);
  }
  if (phase_ == Phase::kLoading && usage.is_loaded) {
    finish_change(now);
  }
  if (phase_ != Phase::kUnloading || usage.has_running_batch) {
    return false;
  }
  fallback_version_ = version_ == failed_version_ ? "" : version_;
  version_ = report_.target_version();
  enter_phase(now, Phase::kLoading);
  return true;
}

void ModelSwitch::annotate_report(BrainTime now, SiteId site_id, proto::LoadReport& report) const {
  report.set_model_version(version_);
  if (!has_rollout()) {
    return;
  }
  *report.mutable_model() = report_;
  report.mutable_model()->set_is_other_site_waiting(
      std::ranges::any_of(directives_, [&](const auto& entry) {
        const auto& [directive, time] = entry.second;
        return entry.first != site_id && now - time < kDirectiveLifetime &&
               (directive.is_waiting() || is_more_advanced(report_.rollout(), directive.rollout()));
      }));
}

}  // namespace fleetbrain
