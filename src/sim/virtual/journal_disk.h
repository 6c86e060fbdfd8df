#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "robot/platform/robot_environment.h"
#include "sim/scenario/scenario.h"
#include "support/common/random.h"

namespace fleetbrain::sim {

// The disk under one robot's outcome journal.
class JournalDisk {
 public:
  void start_write(JournalWriteMode mode, std::string_view bytes);
  // Both end the write in progress, if there is one. An interrupted append leaves a random prefix,
  // and an interrupted replacement the old or the new content.
  void finish_write();
  void interrupt_write(Random& random);

  // Keeps the content for DiskState::kStale.
  void save_stale_copy() { stale_content_ = content_; }
  void apply_disk_state(DiskState state, Random& random);
  [[nodiscard]] const std::string& get_content() const { return content_; }

 private:
  std::string content_;
  std::string stale_content_;
  std::optional<JournalWriteMode> pending_mode_;
  std::string pending_bytes_;
};

}  // namespace fleetbrain::sim
