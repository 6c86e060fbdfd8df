#include "server/replaceable_policy.h"

#include <mutex>

#include "policy/simulated/simulated_policy.h"
#include "support/common/check.h"

namespace fleetbrain {

void ReplaceablePolicy::request_version(const std::string& version) {
  const std::lock_guard lock(mutex_);
  version_ = version;
  is_outdated_ = true;
  if (policy_) {
    policy_->cancel_calls();
  }
}

bool ReplaceablePolicy::is_outdated() const {
  const std::shared_lock lock(mutex_);
  return is_outdated_;
}

void ReplaceablePolicy::update_config(const PolicyConfig& config) {
  const std::shared_lock lock(mutex_);
  if (auto* simulated_policy = dynamic_cast<SimulatedPolicy*>(policy_.get())) {
    const auto entry = config.versions.find(version_);
    simulated_policy->update_config(entry != config.versions.end() ? entry->second
                                                                   : config.simulated);
  }
}

Result<> ReplaceablePolicy::warm_up() {
  std::unique_lock lock(mutex_);
  if (std::exchange(is_outdated_, false) || !policy_) {
    std::unique_ptr<Policy> previous = std::move(policy_);
    const std::string version = version_;
    lock.unlock();
    previous.reset();
    Result<std::unique_ptr<Policy>> policy = factory_(version);
    RETURN_IF_ERROR(policy);
    lock.lock();
    if (is_outdated_ || is_cancelled_) {
      return Error{"the policy was cancelled before its warm-up"};
    }
    policy_ = *std::move(policy);
  }
  lock.unlock();
  return policy_->warm_up();
}

void ReplaceablePolicy::predict_batch(std::span<const SharedTensors> tensors, bool is_final) {
  if (const std::shared_lock lock(mutex_); policy_) {
    policy_->predict_batch(tensors, is_final);
  }
}

void ReplaceablePolicy::transfer_predicted_inputs() {
  if (const std::shared_lock lock(mutex_); policy_) {
    policy_->transfer_predicted_inputs();
  }
}

Result<> ReplaceablePolicy::check_health() {
  return is_outdated() ? Error{"another model version replaces the policy"}
                       : policy_->check_health();
}

void ReplaceablePolicy::cancel_calls() {
  const std::lock_guard lock(mutex_);
  is_cancelled_ = true;
  if (policy_) {
    policy_->cancel_calls();
  }
}

}  // namespace fleetbrain
