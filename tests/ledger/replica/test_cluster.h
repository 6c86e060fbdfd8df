#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <set>

#include "fixtures/temporary_directory.h"
#include "ledger/replica/ledger_node.h"
#include "sim/disk/memory_disk.h"

namespace fleetbrain {

enum class DiskKind { kMemory, kRocksdb };

// LedgerNodes of one site in virtual time. Brains 0 to replica_count - 1 are its replicas. It fails
// the test if an entry is committed before a majority of memory disks holds it.
class TestCluster {
 public:
  static constexpr SiteId kSiteId{1};

  struct Options {
    DiskKind disk_kind = DiskKind::kMemory;
    std::uint32_t replica_count = 3;
    std::uint32_t brain_count = 5;
    std::uint64_t seed = 1;
    LedgerOptions ledger = {.compaction_entry_count = 8, .snapshot_chunk_bytes = 200};
  };

  // No disk is bootstrapped and no brain runs yet.
  explicit TestCluster(const Options& options);
  ~TestCluster();

  void bootstrap_disks();
  void start_brains();
  void start_brain(std::uint32_t index, std::uint32_t max_ledger_version = kMaxLedgerVersion);
  // Also drops unsynced writes of a memory disk. Peers get no disconnection hint.
  void kill_brain(std::uint32_t index);

  // These require a killed brain.
  void erase_disk(std::uint32_t index);
  void corrupt_disk(std::uint32_t index);
  // Returns a function that puts the disk back to its current content.
  std::function<void()> save_disk(std::uint32_t index);

  void run_for(Duration duration);
  [[nodiscard]] bool run_until(const std::function<bool()>& predicate, Duration timeout = 20s);
  void submit_request(std::uint32_t index, proto::LedgerRequest request, Duration timeout,
                      std::function<void(proto::LedgerResponse)> callback);
  proto::LedgerResponse call_ledger(std::uint32_t index, proto::LedgerRequest request,
                                    Duration timeout = 5s);

  [[nodiscard]] BrainTime get_time() const { return now_; }
  [[nodiscard]] const SiteConfig& get_site() const { return config_->sites.front(); }
  [[nodiscard]] const std::shared_ptr<ClusterConfig>& get_config() const { return config_; }
  [[nodiscard]] bool is_running(std::uint32_t index) const;
  LedgerNode& get_node(std::uint32_t index);
  Disk& get_disk(std::uint32_t index);
  sim::MemoryDisk& get_memory_disk(std::uint32_t index);
  [[nodiscard]] std::filesystem::path get_data_directory(std::uint32_t index) const;
  // Role kStopped if the brain has no replica.
  [[nodiscard]] ReplicaStatus get_status(std::uint32_t index) const;
  [[nodiscard]] std::optional<std::uint32_t> find_leader() const;
  // True if there is a leader, and every running replica is ready and has applied its whole log.
  [[nodiscard]] bool is_converged() const;

  bool has_unreadable_records = false;
  double loss_probability = 0;
  std::set<std::uint32_t> isolated_indices;
  std::set<std::uint32_t> muted_indices;  // Only the messages that they send are lost.
  std::function<void(BrainId receiver_id, const proto::PeerMessage& message)> observe_message;
  // If set, it replaces the random delay of each message.
  std::function<Duration(BrainId sender_id, BrainId receiver_id, std::size_t byte_count)>
      compute_delay;
  std::vector<std::string> warnings;  // The brains' log lines above Severity::kInfo.
  int sent_message_count = 0;         // Lost ones included.

 private:
  class Brain;

  void schedule_event(Duration delay, std::function<void()> event);
  // Runs the next event or timer if it is due by `end_time`.
  bool run_next_step(BrainTime end_time);

  Options options_;
  TemporaryDirectory directory_;
  Random random_;
  BrainTime now_{1s};
  std::shared_ptr<ClusterConfig> config_;
  std::multimap<BrainTime, std::function<void()>> events_;
  std::vector<std::unique_ptr<Brain>> brains_;
};

proto::LedgerRequest make_submit_request(const std::string& task_id);
proto::LedgerRequest make_get_request(const std::string& task_id);
// Submits the tasks "<prefix>0" to "<prefix><count - 1>" one at a time through brain `index`.
void submit_tasks(TestCluster& cluster, std::uint32_t index, const std::string& prefix, int count);
void expect_tasks(TestCluster& cluster, std::uint32_t index, const std::string& prefix, int count);

}  // namespace fleetbrain
