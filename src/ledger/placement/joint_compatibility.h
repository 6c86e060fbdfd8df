#pragma once

#include <algorithm>
#include <vector>

#include "ledger/placement/pool_view.h"

namespace fleetbrain {

// Which policy.joints match one boot of a robot, as inferred from the brains that have served or
// refused it. Brains before release 0.4.0 all report the fingerprint 0. Among the compatible
// brains, the robot prefers those with its model version.
class JointCompatibility {
 public:
  void record_match(const BrainView& brain) {
    if (brain.report) {
      matching_fingerprint_ = brain.report->joint_fingerprint();
      std::erase(refused_fingerprints_, matching_fingerprint_);
    }
  }

  void record_mismatch(const BrainView& brain) {
    if (brain.report && is_compatible(brain)) {
      matching_fingerprint_ = 0;
      refused_fingerprints_.push_back(brain.report->joint_fingerprint());
    }
  }

  // True unless the brain is known to refuse the robot.
  [[nodiscard]] bool is_compatible(const BrainView& brain) const {
    if (!brain.report) {
      return true;
    }
    const std::uint64_t fingerprint = brain.report->joint_fingerprint();
    return matching_fingerprint_ != 0 && fingerprint != 0
               ? fingerprint == matching_fingerprint_
               : std::ranges::count(refused_fingerprints_, fingerprint) == 0;
  }

  // False too for a brain that is about to change its version.
  [[nodiscard]] bool is_preferred(const BrainView& brain) const {
    return is_compatible(brain) &&
           (model_version.empty() ||
            (brain.report && brain.report->model_version() == model_version &&
             brain.report->model().target_version().empty()));
  }

  // The same for the choice of a standby. All robots of another zone can fail over at once, and
  // then need every brain at home, so only a canary's standby has a version there.
  [[nodiscard]] JointCompatibility get_standby_preference(const BrainView& owner) const {
    JointCompatibility preference = *this;
    if (!standby_version.empty()) {
      preference.model_version = standby_version;
    }
    const bool is_canary = !standby_version.empty() && owner.report &&
                           owner.report->model_version() != standby_version;
    if (!owner.is_home() && !is_canary) {
      preference.model_version.clear();
    }
    return preference;
  }

  void forget_fingerprints() {
    matching_fingerprint_ = 0;
    refused_fingerprints_.clear();
  }

  std::string model_version;    // Empty for any.
  std::string standby_version;  // Empty for the same.

 private:
  std::uint64_t matching_fingerprint_ = 0;  // 0 if unknown.
  std::vector<std::uint64_t> refused_fingerprints_;
};

}  // namespace fleetbrain
