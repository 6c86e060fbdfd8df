#include "brain/picture_store.h"

#include <algorithm>

namespace fleetbrain {

void PictureStore::add_picture(PlanSequence sequence, SharedPicture picture,
                               PictureMemory& memory) {
  if (entries_.size() >= kMaxPictureCount) {
    return;
  }
  if (memory.used_bytes + picture->get_byte_count() > memory.max_bytes) {
    memory.is_exhausted = true;
    return;
  }
  memory.used_bytes += picture->get_byte_count();
  entries_.push_back({sequence, std::move(picture)});
}

void PictureStore::release_pictures(PlanSequence oldest_sequence, PlanSequence reference_sequence,
                                    PictureMemory& memory) {
  std::erase_if(entries_, [&](const Entry& entry) {
    const bool is_released =
        entry.sequence < oldest_sequence && entry.sequence != reference_sequence;
    memory.used_bytes -= is_released ? entry.picture->get_byte_count() : 0;
    return is_released;
  });
}

void PictureStore::release_all_pictures(PictureMemory& memory) {
  release_pictures(PlanSequence{UINT64_MAX}, PlanSequence{}, memory);
}

SharedPicture PictureStore::find_picture(PlanSequence sequence) const {
  const auto entry = std::ranges::find(entries_, sequence, &Entry::sequence);
  return entry != entries_.end() ? entry->picture : nullptr;
}

}  // namespace fleetbrain
