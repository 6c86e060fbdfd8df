#include "config/brain_directory.h"

#include <tuple>

namespace fleetbrain {
namespace {

auto get_description(const BrainConfig& brain) {
  return std::tie(brain.zone, brain.rack, brain.worker_count, brain.robot_endpoint,
                  brain.peer_endpoint);
}

}  // namespace

void BrainDirectory::update_config(std::shared_ptr<const ClusterConfig> config) {
  config_ = std::move(config);
  std::erase_if(joined_brains_,
                [&](const auto& entry) { return config_->find_brain(entry.first) != nullptr; });
}

bool BrainDirectory::record_announcement(BrainTime now, BrainConfig brain) {
  if (config_->find_brain(brain.id) != nullptr) {
    return false;
  }
  const auto [position, is_new] = joined_brains_.try_emplace(brain.id);
  Entry& entry = position->second;
  if (!is_new && now - entry.announcement_time < kIdReservation &&
      get_description(entry.brain) != get_description(brain)) {
    return false;
  }
  entry = {std::move(brain), now};
  return true;
}

std::vector<BrainId> BrainDirectory::erase_expired_brains(BrainTime now) {
  std::vector<BrainId> erased_ids;
  for (const auto& [id, entry] : joined_brains_) {
    if (now - entry.announcement_time >= kEntryLifetime) {
      erased_ids.push_back(id);
    }
  }
  for (const BrainId id : erased_ids) {
    joined_brains_.erase(id);
  }
  return erased_ids;
}

const BrainConfig* BrainDirectory::find_brain(BrainId id) const {
  const auto entry = joined_brains_.find(id);
  return entry != joined_brains_.end() ? &entry->second.brain : config_->find_brain(id);
}

}  // namespace fleetbrain
