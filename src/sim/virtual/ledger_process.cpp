#include "sim/virtual/ledger_process.h"

#include <fmt/core.h>

#include "ledger/replica/peer_versions.h"
#include "ledger/state/recovery.h"
#include "sim/virtual/ledger_shard.h"
#include "sim/world/random_streams.h"

namespace fleetbrain::sim {
namespace {

constexpr Duration kBrainRequestTimeout = 1s;

LedgerOptions make_options(const VirtualContext& context, std::uint32_t brain) {
  const VirtualSettings& settings = context.scenario.virtual_time;
  // Simulated links between brains have no rate limit, and do not keep the order of messages.
  LedgerOptions options{.max_unannounced_message_bytes = SIZE_MAX};
  if (brain < settings.outdated_brain_count && !context.upgraded_brains.contains(brain)) {
    options.max_ledger_version = kMinPeerLedgerVersion;
  }
  if (settings.compaction_entry_count > 0) {
    options.compaction_entry_count = settings.compaction_entry_count;
  }
  if (settings.snapshot_chunk_bytes > 0) {
    options.snapshot_chunk_bytes = settings.snapshot_chunk_bytes;
  }
  return options;
}

TokenSet make_token_set() {
  TokenSet tokens;
  tokens.add_token(kVirtualApiToken, ApiRole::kAdmin);
  return tokens;
}

}  // namespace

LedgerProcess::LedgerProcess(LedgerShard& shard, std::uint32_t machine, std::uint32_t start_count,
                             const BrainClock& clock)
    : shard_(shard),
      machine_(machine),
      start_count_(start_count),
      clock_(clock),
      node_(get_time(), shard.get_config(shard.get_brain(machine)),
            BrainId{shard.get_brain(machine)}, shard.get_context().cluster_secret,
            make_random(shard.get_context().scenario.seed, RandomStream::kLedger,
                        std::uint64_t{start_count} << 32 | machine)(),
            shard.get_disk(machine), *this,
            make_options(shard.get_context(), shard.get_brain(machine))),
      api_(shard.get_config(shard.get_brain(machine)), make_token_set(), node_) {}

void LedgerProcess::submit_brain_request(std::uint64_t request_id, proto::LedgerRequest request) {
  node_.submit_request(get_time(), std::move(request), kBrainRequestTimeout,
                       [this, request_id](BrainTime /*now*/, proto::LedgerResponse response) {
                         post_response(request_id, std::move(response));
                       });
}

void LedgerProcess::deliver_prompt(const proto::LedgerResponse& response) {
  post_response(/*request_id=*/0, response);
}

void LedgerProcess::post_response(std::uint64_t request_id, proto::LedgerResponse response) {
  shard_.post_to_brain(machine_, {BrainEvent::Kind::kLedgerResponse,
                                  start_count_,
                                  request_id,
                                  {},
                                  std::make_unique<proto::LedgerResponse>(std::move(response))});
}

void LedgerProcess::reload_config() {
  const std::shared_ptr<const ClusterConfig>& config =
      shard_.get_config(shard_.get_brain(machine_));
  node_.update_config(get_time(), config);
  api_.update_config(config);
}

void LedgerProcess::schedule_timeout() {
  const Duration deadline = std::max(clock_.to_run_time(node_.get_next_deadline()),
                                     shard_.get_time(machine_) + kMinTimeoutDelay);
  if (deadline < timeout_time_) {
    timeout_time_ = deadline;
    shard_.schedule_event(machine_, deadline - shard_.get_time(machine_),
                          {machine_, start_count_, [deadline](LedgerProcess& process) {
                             process.handle_timeout(deadline);
                           }});
  }
}

BrainTime LedgerProcess::get_time() const {
  return clock_.to_brain_time(shard_.get_time(machine_));
}

void LedgerProcess::send_peer_message(BrainId receiver_id, proto::PeerMessage message) {
  shard_.send_peer_message(machine_, receiver_id.value, std::move(message));
}

WallTime LedgerProcess::get_wall_time() { return shard_.get_wall_time(machine_); }

void LedgerProcess::save_recovery_record(SiteId site_id, const proto::RecoveryRecord& record) {
  merge_recovery_record(record, shard_.get_recovery_record(machine_, site_id));
}

Result<proto::RecoveryRecord> LedgerProcess::load_recovery_record(SiteId site_id) {
  return shard_.get_recovery_record(machine_, site_id);
}

void LedgerProcess::log_event(Severity /*severity*/, SiteId site_id, std::string_view message) {
  if (message.ends_with("upgrade this brain")) {
    shard_.record_outdated_replica(machine_, site_id);
  }
  shard_.get_context().write_trace(
      shard_.get_time(machine_),
      fmt::format("machine={} site={} {}", machine_, site_id.value, message));
}

void LedgerProcess::save_revocations(SiteId site_id,
                                     const std::vector<KeyRevocation>& revocations) {
  shard_.get_revocations(machine_, site_id).insert(revocations.begin(), revocations.end());
}

Result<std::vector<KeyRevocation>> LedgerProcess::load_revocations(SiteId site_id) {
  const std::set<KeyRevocation>& revocations = shard_.get_revocations(machine_, site_id);
  return std::vector(revocations.begin(), revocations.end());
}

void LedgerProcess::save_membership(SiteId site_id, MembershipRecord record) {
  shard_.get_history_records(machine_, site_id).memberships.push_back(record);
}

void LedgerProcess::save_generation(SiteId site_id, GenerationRecord record) {
  shard_.get_history_records(machine_, site_id).generations.push_back(record);
}

Result<HistoryRecords> LedgerProcess::load_history_records(SiteId site_id) {
  return shard_.get_history_records(machine_, site_id);
}

void LedgerProcess::observe_commit(const CommitEvent& event) {
  shard_.observe_commit(machine_, event);
}

void LedgerProcess::handle_timeout(Duration timeout_time) {
  if (timeout_time == timeout_time_) {
    timeout_time_ = Duration::max();
    if (node_.get_next_deadline() <= get_time()) {
      node_.handle_timeout(get_time());
    }
  }
}

}  // namespace fleetbrain::sim
