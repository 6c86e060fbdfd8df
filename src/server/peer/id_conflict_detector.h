#pragma once

#include <map>

#include "config/brain_directory.h"

namespace fleetbrain {

// Distinguishes a second live brain with a joined brain's id from a restart of that brain, whose
// announcements a BrainDirectory refuses only until the reservation ends.
class IdConflictDetector {
 public:
  static constexpr Duration kMinConflictDuration = 2 * BrainDirectory::kIdReservation;

  // Call it for each refused announcement. Returns true once for each kMinConflictDuration in which
  // the refusals have continued.
  bool record_refusal(BrainTime now, BrainId brain_id, const Endpoint& endpoint) {
    std::erase_if(refusals_, [&](const auto& entry) {
      return now - entry.second.last_time >= BrainDirectory::kIdReservation;
    });
    Refusals& refusals = refusals_.try_emplace({brain_id, endpoint}, Refusals{now}).first->second;
    refusals.last_time = now;
    if (now - refusals.first_time < kMinConflictDuration) {
      return false;
    }
    refusals.first_time = now;
    return true;
  }

 private:
  struct Refusals {
    BrainTime first_time;
    BrainTime last_time;
  };

  std::map<std::pair<BrainId, Endpoint>, Refusals> refusals_;
};

}  // namespace fleetbrain
