#include "sim/virtual/journal_disk.h"

namespace fleetbrain::sim {

void JournalDisk::start_write(JournalWriteMode mode, std::string_view bytes) {
  pending_mode_ = mode;
  pending_bytes_ = bytes;
}

void JournalDisk::finish_write() {
  if (pending_mode_ == JournalWriteMode::kAppend) {
    content_ += pending_bytes_;
  } else if (pending_mode_ == JournalWriteMode::kReplace) {
    content_ = pending_bytes_;
  }
  pending_mode_.reset();
}

void JournalDisk::interrupt_write(Random& random) {
  if (pending_mode_ == JournalWriteMode::kAppend) {
    pending_bytes_.resize(random.draw_index(pending_bytes_.size() + 1));
  } else if (random.draw_bernoulli(0.5)) {
    pending_mode_.reset();
  }
  finish_write();
}

void JournalDisk::apply_disk_state(DiskState state, Random& random) {
  if (state == DiskState::kEmpty) {
    content_.clear();
  } else if (state == DiskState::kStale) {
    content_ = stale_content_;
  } else if (state == DiskState::kCorrupt && !content_.empty()) {
    char& byte = content_[random.draw_index(content_.size())];
    byte = static_cast<char>(byte ^ 1 << random.draw_index(8));
  }
}

}  // namespace fleetbrain::sim
