#pragma once

#include <atomic>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/thread_pool.hpp>
#include <filesystem>
#include <functional>
#include <set>
#include <string>
#include <vector>

#include "fleetbrain/result.h"

namespace fleetbrain {

// The two parents of a brain's record files: its secrets directory and its data directory. A thread
// writes to them, repeats failed writes, merges their files, and polls them for changes.
class RecordDirectories {
 public:
  using Operation = std::function<Result<>(const std::filesystem::path& parent_directory)>;

  RecordDirectories(const std::filesystem::path& secrets_directory,
                    std::filesystem::path data_directory);
  // Completes the posted writes.
  ~RecordDirectories();

  // Each calls its operation for both directories. `site_label` is for the log.
  [[nodiscard]] Result<> read_records(const Operation& read) const;
  void write_records(const std::string& site_label, const Operation& write);
  void post_write(std::string site_label, Operation write);

  // Increases when the set of generation records changes, or becomes readable or unreadable.
  [[nodiscard]] std::uint64_t get_change_count() const { return change_count_; }

 private:
  [[nodiscard]] Result<> try_write(const Operation& write) const;
  void run_periodic_work();
  void detect_changes();

  std::filesystem::path secrets_directory_;
  std::filesystem::path data_directory_;
  std::atomic<std::uint64_t> change_count_ = 0;
  boost::asio::thread_pool thread_{1};

  // Only thread_ uses the following.
  boost::asio::steady_timer timer_{thread_};
  bool is_stopping_ = false;
  std::vector<Operation> failed_writes_;
  std::vector<std::int64_t> change_times_;
  bool is_listing_due_ = true;
  std::set<std::string> generation_lines_;
};

}  // namespace fleetbrain
