#include "storage/absent_key_cache.h"

namespace fleetbrain {
namespace {

// A set ends with the call that exceeds this count. Small sets stay in the processor's cache.
constexpr std::size_t kTargetKeyCount = 512;

std::size_t hash_absent_key(std::string_view key) { return std::hash<std::string_view>()(key); }

}  // namespace

void AbsentKeyCache::add_absent_keys(std::vector<std::string> keys, const AbsenceCheck& is_absent) {
  absl::flat_hash_set<std::string> dropped_keys;  // Destroyed after `lock`.
  std::unique_lock lock(mutex_);
  written_key_hashes_.emplace();
  lock.unlock();
  std::erase_if(keys, std::not_fn(is_absent));
  lock.lock();
  if (keys_.size() > kTargetKeyCount) {
    dropped_keys = std::exchange(previous_keys_, std::exchange(keys_, {}));
    keys_.reserve(kTargetKeyCount);
  }
  for (std::string& key : keys) {
    if (!written_key_hashes_->contains(hash_absent_key(key))) {
      keys_.insert(std::move(key));
    }
  }
  written_key_hashes_.reset();
}

void AbsentKeyCache::invalidate_keys(const WriteBatch& batch) {
  const std::lock_guard lock(mutex_);
  for (const WriteBatch::Operation& operation : batch.operations) {
    keys_.erase(operation.key);
    previous_keys_.erase(operation.key);
    if (written_key_hashes_) {
      written_key_hashes_->insert(hash_absent_key(operation.key));
    }
  }
}

bool AbsentKeyCache::is_known_absent(std::string_view key) {
  const absl::string_view view(key.data(), key.size());  // Not std::string_view in Debian's build.
  const std::unique_lock lock(mutex_, std::try_to_lock);
  return lock && (keys_.contains(view) || previous_keys_.contains(view));
}

}  // namespace fleetbrain
