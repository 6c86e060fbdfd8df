#pragma once

#include <vector>

#include "fleetbrain/identifiers.h"
#include "protocol/picture.h"

namespace fleetbrain {

// The memory of all robots' pictures.
struct PictureMemory {
  std::size_t max_bytes = 0;  // With 0, the brain does not announce video.
  std::size_t used_bytes = 0;
  bool is_exhausted = false;  // A picture did not fit.
};

// The pictures of one robot that this process has decoded; see docs/design/video_references.md.
//
// Replies confirm the newest one. A full store rejects new pictures and evicts none, because the
// robot may already have received the confirmation of each.
class PictureStore {
 public:
  static constexpr std::size_t kMaxPictureCount = 4;

  // Does nothing if the store is full, or the picture does not fit in `memory`.
  void add_picture(PlanSequence sequence, SharedPicture picture, PictureMemory& memory);
  // Releases those before `oldest_sequence`, except the one of `reference_sequence`.
  void release_pictures(PlanSequence oldest_sequence, PlanSequence reference_sequence,
                        PictureMemory& memory);
  void release_all_pictures(PictureMemory& memory);

  // Returns nullptr if the store does not have it.
  [[nodiscard]] SharedPicture find_picture(PlanSequence sequence) const;
  // 0 if the store is empty.
  [[nodiscard]] PlanSequence get_newest_sequence() const {
    return entries_.empty() ? PlanSequence{} : entries_.back().sequence;
  }

 private:
  struct Entry {
    PlanSequence sequence;
    SharedPicture picture;
  };

  std::vector<Entry> entries_;  // By ascending sequence.
};

}  // namespace fleetbrain
