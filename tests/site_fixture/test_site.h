#pragma once

#include <deque>
#include <map>
#include <memory>
#include <vector>

#include "ledger/ledger_version.h"
#include "ledger/site_service.h"
#include "site_fixture/memory_state_store.h"

namespace fleetbrain {

// Site 0, "north", and `brain_count` brains, each in its own rack.
ClusterConfig make_site_config(std::uint32_t brain_count = 4);

// A SiteService that leads on a log which the test controls, in virtual time.
class TestSite : public SiteHost, public LedgerClient {
 public:
  static constexpr SecretKey kClusterSecret = {1};

  explicit TestSite(ClusterConfig cluster_config = make_site_config(),
                    std::uint32_t ledger_version = kMaxLedgerVersion);

  // Returns the response after run_due_work. Aborts if there is none.
  proto::LedgerResponse call_ledger(const proto::LedgerRequest& request);
  void submit_request(BrainTime time, proto::LedgerRequest request, Duration timeout,
                      LedgerCallback callback) override;
  // Runs everything that is due now. Commands and reads complete unless `is_log_stalled`.
  void run_due_work();
  void advance_time(Duration duration);

  // The leader's process dies with its callbacks, and a new one starts from the store. The pending
  // commands commit first if `commits_pending`.
  void crash_leader(bool commits_pending = false);
  // The leader learns that it has been replaced, and then wins a new term.
  void depose_leader();
  // Continues from `backup`, in the next generation.
  void restore_backup(const MemoryStateStore& backup);
  void update_config(ClusterConfig cluster_config);

  // Applies the whole log to an empty store, on a service that restarts before every
  // `restart_interval`-th command. Returns the store's values.
  [[nodiscard]] decltype(MemoryStateStore::values) replay_log(std::size_t restart_interval) const;
  [[nodiscard]] std::size_t get_log_size() const { return log_.size(); }
  [[nodiscard]] std::size_t get_pending_command_count() const { return commands_.size(); }

  StateStore& get_state_store() override { return store; }
  WallTime get_wall_time() override { return wall_start + now.time_since_epoch(); }
  [[nodiscard]] BrainTime get_next_send_time() const override { return next_send_time; }
  [[nodiscard]] std::uint32_t get_common_ledger_version(BrainTime /*time*/) const override {
    return common_ledger_version;
  }
  void propose_command(std::string command, CommitCallback callback) override;
  void confirm_read(ReadCallback callback) override { reads_.push_back(std::move(callback)); }

  std::shared_ptr<const ClusterConfig> config;
  std::uint32_t common_ledger_version;
  MemoryStateStore store;
  BrainTime now;
  WallTime wall_start = std::chrono::sys_days(std::chrono::year(2027) / 1 / 8);
  BrainTime next_send_time = BrainTime::min();
  std::uint64_t term = 0;
  bool is_log_stalled = false;
  // The brains that send a load report with each step of advance_time; all of them at first.
  std::vector<BrainId> reporting_brains;

 private:
  void start_leader();
  void send_load_reports();
  CommandResult commit_command(const std::string& command);

  std::unique_ptr<SiteService> service_;
  std::deque<std::pair<std::string, CommitCallback>> commands_;
  std::vector<ReadCallback> reads_;
  std::vector<std::string> log_;
};

}  // namespace fleetbrain
