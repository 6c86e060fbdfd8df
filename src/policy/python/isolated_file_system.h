#pragma once

#include <sys/types.h>

#include <filesystem>
#include <map>
#include <set>
#include <vector>

#include "fleetbrain/result.h"

namespace fleetbrain {

// A view of the file system without these paths:
// - `directories`, and the targets of the symbolic links in them;
// - each secrets directory or data directory beside one of `directories`;
// - the data directory of each running brain of the same user.
// A hidden directory appears empty. The ancestors of a hidden path are read-only copies that keep
// the entries they had at construction, so no rename brings a new file into them.
class IsolatedFileSystem {
 public:
  using FileId = std::pair<dev_t, ino_t>;

  // Without `directories`, the view is the whole file system.
  explicit IsolatedFileSystem(std::vector<std::filesystem::path> directories);

  // Gives the view to this process and its descendants. They can neither undo that, nor reach the
  // files through another process of the same user. Requires a single thread and user namespaces.
  [[nodiscard]] Result<> enter_view() const;
  // For a process outside the view. Fails if the view contains a path that should now be hidden.
  [[nodiscard]] Result<> check_view() const;

 private:
  void add_entries(const std::filesystem::path& ancestor, const std::set<FileId>& excluded_ids);
  [[nodiscard]] Result<> mount_view(const std::filesystem::path& root) const;

  std::vector<std::filesystem::path> directories_;
  std::set<std::filesystem::path> new_directories_;  // Hidden directories and ancestors.
  std::map<std::filesystem::path, std::filesystem::path> link_targets_;
  std::map<std::filesystem::path, FileId> shared_entries_;  // Of the ancestors.
};

}  // namespace fleetbrain
