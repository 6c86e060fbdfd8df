#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <vector>

#include "config/cluster_config.h"
#include "ledger/ledger_client.h"
#include "ledger/state/site_host.h"
#include "proto/site_state.pb.h"

namespace fleetbrain {

// A leader's access to the log for one term. It packs the operations of one round of events into
// one command. Each callback runs once, with STATUS_UNAVAILABLE if the term ends first.
class CommandQueue {
 public:
  // A site without a ledger id takes that of `record`, or else one from `random_seed`.
  CommandQueue(SiteHost& host, const proto::SiteRecord& site, const proto::RecoveryRecord& record,
               std::uint64_t random_seed)
      : host_(host),
        site_(site),
        new_ledger_id_(record.ledger_id() != 0 ? record.ledger_id() : random_seed | 1),
        ledger_version_(site.format_version()) {
    purge_record_.set_purged_before_ms(record.purged_before_ms());
    *purge_record_.mutable_purged_positions() = record.purged_positions();
  }

  // The Command.format_version that an operation submitted now will be applied with.
  [[nodiscard]] std::uint32_t get_ledger_version() const { return ledger_version_; }
  // Commits a higher version if every member supports one. Queued operations keep their version.
  void raise_ledger_version(BrainTime now, const TaskConfig& config);

  // `callback` gets the operation's response after it has been applied. The operation can wait for
  // others until `flush_deadline`.
  void submit_operation(const proto::Operation& operation, LedgerCallback callback,
                        BrainTime flush_deadline = BrainTime::min());
  // `callback` gets STATUS_OK once the state includes everything committed before this call.
  void confirm_read(LedgerCallback callback);

  // When to call flush_requests; BrainTime::max() if no request is unsent.
  [[nodiscard]] BrainTime get_flush_deadline() const { return flush_deadline_; }
  // Clients are refused while this holds. Robots are bounded by their number instead.
  [[nodiscard]] bool is_full() const;
  void flush_requests(const TaskConfig& config);
  // Ends the term.
  void fail_requests(BrainTime now);

 private:
  struct Batch {
    std::string operations;  // A serialized proto::Command that has no other field.
    std::vector<LedgerCallback> callbacks;
    std::size_t byte_count = 0;
  };

  // `result` is empty for reads, and std::nullopt if the term has ended.
  void complete_batch(BrainTime now, std::uint64_t batch_id, std::optional<CommandResult> result);

  SiteHost& host_;
  const proto::SiteRecord& site_;  // Of the applied state.
  std::uint64_t new_ledger_id_;
  proto::RecoveryRecord purge_record_;
  std::uint32_t ledger_version_;
  std::vector<Batch> batches_;
  std::vector<LedgerCallback> reads_;
  BrainTime flush_deadline_ = BrainTime::max();
  std::map<std::uint64_t, Batch> sent_batches_;
  std::uint64_t next_batch_id_ = 0;
  std::size_t pending_count_ = 0;
  std::size_t pending_bytes_ = 0;
  // The host can call back after this object's destruction.
  std::shared_ptr<CommandQueue*> self_ = std::make_shared<CommandQueue*>(this);
};

}  // namespace fleetbrain
