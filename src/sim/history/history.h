#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <mutex>
#include <string>
#include <string_view>
#include <vector>

#include "fleetbrain/result.h"
#include "sim/history/events.h"

// A history is partitioned into shards, each of which holds all events of a few robots, of a few
// sites, or of the run, so that the checker handles shards independently and in parallel.
namespace fleetbrain::sim {

inline constexpr std::uint32_t kRobotShardCount = 256;
inline constexpr std::uint32_t kSiteShardCount = 64;
inline constexpr std::uint32_t kRunShard = kRobotShardCount + kSiteShardCount;
inline constexpr std::uint32_t kShardCount = kRunShard + 1;

// Stores the blocks of one writer. A block is a sequence of whole encoded events of one shard.
class BlockSink {
 public:
  virtual ~BlockSink() = default;
  virtual Result<> write_block(std::uint32_t shard, std::string_view block) = 0;
  // Marks the output as complete.
  virtual Result<> finish_output() = 0;
};

// Buffers at most 32 KiB per shard. Not thread-safe: each thread opens a writer of its own.
class HistoryWriter {
 public:
  explicit HistoryWriter(std::unique_ptr<BlockSink> sink);

  void record_event(const Event& event);
  // Flushes, and returns the first error of any write. Without it the history is incomplete.
  Result<> close_output();

 private:
  void flush_shard(std::uint32_t shard);

  std::unique_ptr<BlockSink> sink_;
  std::vector<std::string> buffers_;
  Result<> status_;
};

// The destination of a run's events. Thread-safe, and outlives its writers.
class HistorySink {
 public:
  virtual ~HistorySink() = default;
  // `name` is unique among the writers of all processes that share a directory.
  virtual Result<std::unique_ptr<HistoryWriter>> open_writer(const std::string& name) = 0;
};

using BlockCallback = std::function<Result<>(std::string_view block)>;

// The events of a finished run. Thread-safe.
class HistorySource {
 public:
  virtual ~HistorySource() = default;
  [[nodiscard]] virtual std::uint32_t get_version() const { return kHistoryVersion; }
  virtual Result<> read_blocks(std::uint32_t shard, const BlockCallback& callback) const = 0;
};

// For small runs that need no files.
class MemoryHistory final : public HistorySink, public HistorySource {
 public:
  Result<std::unique_ptr<HistoryWriter>> open_writer(const std::string& name) override;
  Result<> read_blocks(std::uint32_t shard, const BlockCallback& callback) const override;

 private:
  class Sink;
  std::mutex mutex_;
  std::vector<std::vector<std::string>> blocks_{kShardCount};
};

// The copy of the scenario that a run keeps beside its history files.
std::filesystem::path get_scenario_path(const std::filesystem::path& output_directory);

// Writes <output_directory>/history/<name>.events.
std::unique_ptr<HistorySink> create_file_sink(const std::filesystem::path& output_directory);

// Merges the history files of all `output_directories`. Fails if one is incomplete.
Result<std::unique_ptr<HistorySource>> open_file_source(
    const std::vector<std::filesystem::path>& output_directories);

// Passes each event of `shard` to `callback`, in no defined order. Returns the sum of the events'
// hashes, which does not depend on their order or on their distribution over writers.
Result<std::uint64_t> read_events(const HistorySource& source, std::uint32_t shard,
                                  const std::function<void(Event& event)>& callback);

}  // namespace fleetbrain::sim
