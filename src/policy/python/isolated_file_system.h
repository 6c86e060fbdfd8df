#pragma once

#include <sys/types.h>

#include <filesystem>
#include <map>
#include <set>
#include <string_view>
#include <vector>

#include "support/common/file.h"

namespace fleetbrain {

// Begins each Error of IsolatedFileSystem::check_view.
inline constexpr std::string_view kOutdatedViewPrefix =
    "stopped to hide new secrets or ledger data in ";

struct IsolationSettings {
  std::vector<std::filesystem::path> directories;  // Without any, nothing is hidden.
  // The ancestors of a hidden path are read-only, and keep the entries that they had at the start,
  // so no rename brings a new file into them. It is off by default, because policies write files
  // beside the configuration and in $HOME; see journal/decisions/policy/policy_isolation.md.
  bool freezes_ancestors = false;
};

// A view of the file system without these paths:
// - the directories of the settings, and the targets of the symbolic links in them;
// - each secrets directory or data directory beside one of those directories;
// - the data directory of each running brain of the same user.
// A hidden directory appears empty. Without user namespaces, its files cannot be opened, and
// ancestors are always frozen.
class IsolatedFileSystem {
 public:
  using FileId = std::pair<dev_t, ino_t>;

  // Requires a single thread.
  explicit IsolatedFileSystem(IsolationSettings settings);

  // Gives the view to this process and its descendants. They can neither undo that, nor reach the
  // files through another process of the same user.
  [[nodiscard]] Result<> enter_view() const;
  // For a process outside the view. Fails if the view contains a path that should now be hidden.
  [[nodiscard]] Result<> check_view() const;

 private:
  enum class Method : std::uint8_t { kNone, kMask, kNewRoot, kLandlock };

  [[nodiscard]] Result<> mask_paths() const;
  [[nodiscard]] Result<> enter_new_root() const;
  void add_entries(const std::filesystem::path& ancestor, const std::set<FileId>& excluded_ids);
  [[nodiscard]] Result<> mount_view(const std::filesystem::path& root) const;

  std::vector<std::filesystem::path> directories_;
  Method method_ = Method::kNone;
  // For kMask. An open descriptor keeps a new file from getting the id of a removed one.
  std::map<std::filesystem::path, FileDescriptor> masked_files_;
  std::set<FileId> masked_ids_;
  // For kNewRoot and kLandlock.
  std::set<std::filesystem::path> new_directories_;  // Hidden directories and ancestors.
  std::map<std::filesystem::path, std::filesystem::path> link_targets_;
  std::map<std::filesystem::path, FileId> shared_entries_;  // Of the ancestors.
};

}  // namespace fleetbrain
