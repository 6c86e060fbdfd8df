#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <set>
#include <string>

#include "config/config_file.h"
#include "ledger/recovery/record_directories.h"
#include "ledger/recovery/site_records.h"
#include "ledger/replica/ledger_node.h"
#include "server/peer/id_conflict_detector.h"
#include "server/peer/peer_link_monitor.h"
#include "server/peer/peer_query.h"
#include "server/peer/peer_receiver.h"
#include "server/peer/peer_sender.h"
#include "storage/rocksdb_disk.h"

namespace fleetbrain {

// Drives a LedgerNode with an event loop, the peer connections and a RocksDB data directory. The
// data directory of a joined brain is empty.
class LedgerService final : public LedgerClient, private LedgerEnvironment {
 public:
  using PromptHandler = std::function<void(const proto::LedgerResponse&)>;

  LedgerService(EventLoop& loop, const std::shared_ptr<const ClusterConfig>& config,
                Duration peer_timeout, BrainId brain_id, const ClusterSecrets& cluster_secrets,
                const std::filesystem::path& data_directory,
                const std::filesystem::path& secrets_directory);

  Result<> start_listening(const Endpoint& endpoint) { return receiver_.start_listening(endpoint); }
  void submit_request(BrainTime now, proto::LedgerRequest request, Duration timeout,
                      LedgerCallback callback) override;
  void update_config(const std::shared_ptr<const ClusterConfig>& config, Duration peer_timeout);
  void begin_graceful_stop();
  // The revocations that this host has recorded. Logs and skips a directory that is unreadable.
  [[nodiscard]] std::vector<MinKeyGeneration> load_recorded_key_generations() const;
  // The other members of this brain's replicas to which PeerLinkMonitor finds a usable link.
  [[nodiscard]] std::set<BrainId> list_connected_members(BrainTime now) const;
  // Every later message to a peer carries `endpoint`.
  void announce_robot_endpoint(const Endpoint& endpoint);
  // The last address that `brain_id`, which may be this brain, has announced, or an empty string.
  [[nodiscard]] std::string_view get_robot_listen_address(BrainId brain_id) const;
  // `details` is merged into the announcement of each later load report that has one.
  void set_announced_details(proto::BrainAnnouncement details) {
    announced_details_ = std::move(details);
  }
  // As query_peer. Returns false, without a callback, if that joined brain has sent nothing lately.
  bool query_joined_brain(BrainId brain_id, const proto::PeerQueryRequest& request,
                          Duration timeout, std::function<void(PeerQueryResult)> callback);
  void set_query_handler(PeerReceiver::QueryHandler handler) {
    receiver_.set_query_handler(std::move(handler));
  }
  void set_prompt_handler(PromptHandler handler) { handle_prompt_ = std::move(handler); }

  [[nodiscard]] const LedgerNode& get_node() const { return node_; }
  [[nodiscard]] const PeerSender& get_sender() const { return sender_; }
  [[nodiscard]] const PeerReceiver& get_receiver() const { return receiver_; }
  [[nodiscard]] const DirectoryDisk& get_disk() const { return *disk_; }

 private:
  void send_peer_message(BrainId receiver_id, proto::PeerMessage message) override;
  void deliver_prompt(const proto::LedgerResponse& response) override { handle_prompt_(response); }
  WallTime get_wall_time() override;
  void save_recovery_record(SiteId site_id, const proto::RecoveryRecord& record) override;
  Result<proto::RecoveryRecord> load_recovery_record(SiteId site_id) override;
  void log_event(Severity severity, SiteId site_id, std::string_view message) override;
  void save_revocations(SiteId site_id, const std::vector<KeyRevocation>& revocations) override;
  Result<std::vector<KeyRevocation>> load_revocations(SiteId site_id) override;
  void save_membership(SiteId site_id, MembershipRecord record) override;
  void save_generation(SiteId site_id, GenerationRecord record) override;
  Result<HistoryRecords> load_history_records(SiteId site_id) override;
  [[nodiscard]] std::uint64_t get_record_change_count() const override {
    return records_.get_change_count();
  }

  void migrate_records(SiteId site_id) override;

  // Returns the ids of the site, without any record.
  [[nodiscard]] SiteRecords make_records(SiteId site_id) const;
  // A posted write returns before it is durable.
  void save_records(SiteRecords records, bool is_posted);
  template <typename Part>
  Result<Part> load_records(SiteId site_id, Part SiteRecords::*part);
  void save_reported_revocations(SiteId site_id, const proto::LoadReportReply& reply);
  void handle_peer_message(BrainId sender_id, std::string_view bytes);
  void record_joined_peer(BrainTime now, BrainId peer_id, const Endpoint& endpoint);
  void report_silent_peers(BrainTime now);
  [[nodiscard]] std::set<BrainId> list_other_members() const;
  void probe_members(BrainTime now);
  void post_sync_completion(SyncCompletion completion);
  // Call it after each input to the node.
  void schedule_timeout();
  void run_timeout();

  EventLoop& loop_;
  BrainId brain_id_;
  std::shared_ptr<const ClusterConfig> config_;
  PeerSender sender_;
  PeerReceiver receiver_;
  LoopTimer timer_;
  LoopTimer silence_timer_;
  LoopTimer probe_timer_;
  PeerLinkMonitor links_;
  ClusterSecrets cluster_secrets_;
  IdConflictDetector id_conflicts_;
  proto::BrainAnnouncement announced_details_;
  std::map<BrainId, std::string> robot_listen_addresses_;
  std::set<BrainId> transit_peer_ids_;  // Those with a large message since they were last silent.
  PromptHandler handle_prompt_ = [](const proto::LedgerResponse&) {};
  bool is_timeout_posted_ = false;
  std::string message_buffer_;
  RecordDirectories records_;
  std::unique_ptr<DirectoryDisk> disk_;
  LedgerNode node_;
};

}  // namespace fleetbrain
