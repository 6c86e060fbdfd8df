#pragma once

#include <condition_variable>
#include <deque>
#include <filesystem>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "robot/platform/robot_environment.h"

namespace fleetbrain::sim {

// Writes and syncs the journal files of many arms, off the thread that runs their ticks.
class JournalWriter {
 public:
  struct Write {
    std::uint64_t tag = 0;  // Returned in the Completion.
    std::filesystem::path path;
    JournalWriteMode mode = JournalWriteMode::kAppend;
    std::string bytes;
  };
  struct Completion {
    std::uint64_t tag = 0;
    bool is_synced = false;
  };

  JournalWriter();

  // Writes to one file must not overlap.
  void start_write(Write write);
  std::vector<Completion> take_completions();

 private:
  void run_writes(const std::stop_token& stop_token);

  std::mutex mutex_;
  std::condition_variable_any write_queued_;
  std::deque<Write> writes_;
  std::vector<Completion> completions_;
  std::vector<std::jthread> threads_;
};

}  // namespace fleetbrain::sim
