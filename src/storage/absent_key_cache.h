#pragma once

#include <absl/container/flat_hash_set.h>

#include <mutex>

#include "storage/key_value_store.h"

namespace fleetbrain {

// Remembers keys that a background thread has found absent, until they are written.
class AbsentKeyCache {
 public:
  // May return true only if the key is absent after every batch that invalidate_keys has received
  // before the call.
  using AbsenceCheck = std::function<bool(std::string_view key)>;

  // Only the background thread calls this.
  void add_absent_keys(std::vector<std::string> keys, const AbsenceCheck& is_absent);
  // The writing thread calls this for every batch, once AbsenceCheck sees it.
  void invalidate_keys(const WriteBatch& batch);
  // Only the writing thread calls this. It never waits; false means unknown.
  [[nodiscard]] bool is_known_absent(std::string_view key);

 private:
  std::mutex mutex_;
  absl::flat_hash_set<std::string> keys_;
  // The older keys, so that dropping the oldest never drops one that was just added.
  absl::flat_hash_set<std::string> previous_keys_;
  // During add_absent_keys: the hashes of the keys that were written since it began.
  std::optional<absl::flat_hash_set<std::size_t>> written_key_hashes_;
};

}  // namespace fleetbrain
