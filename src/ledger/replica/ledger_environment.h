#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "config/key_revocations.h"
#include "fleetbrain/identifiers.h"
#include "fleetbrain/result.h"
#include "fleetbrain/time.h"
#include "ledger/numbering/history_records.h"
#include "proto/peer.pb.h"
#include "proto/site_state.pb.h"

namespace fleetbrain {

// No serialized PeerMessage is larger.
inline constexpr std::size_t kMaxPeerMessageBytes = 32 << 20;

// A leader's commit index has reached (index, term), counting the disks of `voters`.
struct CommitEvent {
  SiteId site_id;
  std::uint64_t index = 0;
  std::uint64_t term = 0;
  std::vector<BrainId> voters;
};

// The effects of a LedgerNode. No method may call back into the node before it returns.
class LedgerEnvironment {
 public:
  enum class Severity { kInfo, kWarning, kError };

  virtual ~LedgerEnvironment() = default;
  // The message may be lost, delayed, reordered or duplicated. `receiver_id` is never this brain.
  virtual void send_peer_message(BrainId receiver_id, proto::PeerMessage message) = 0;
  // Passes a response with robot_prompt to this brain's BrainCore::handle_ledger_response.
  virtual void deliver_prompt(const proto::LedgerResponse& /*response*/) {}
  virtual WallTime get_wall_time() = 0;
  // Reports a role change, a snapshot transfer or a storage failure.
  virtual void log_event(Severity severity, SiteId site_id, std::string_view message) = 0;
  // Adds to a record that outlives the site's stores. A new generation repeats its content.
  virtual void save_revocations(SiteId /*site_id*/,
                                const std::vector<KeyRevocation>& /*revocations*/) {}
  virtual Result<std::vector<KeyRevocation>> load_revocations(SiteId /*site_id*/) {
    return std::vector<KeyRevocation>{};
  }
  // Both durably add to the result of load_history_records.
  virtual void save_membership(SiteId /*site_id*/, MembershipRecord /*record*/) {}
  virtual void save_generation(SiteId /*site_id*/, GenerationRecord /*record*/) {}
  virtual Result<HistoryRecords> load_history_records(SiteId /*site_id*/) {
    return HistoryRecords{};
  }
  // Increases soon after any process adds or removes a GenerationRecord. Performs no I/O.
  [[nodiscard]] virtual std::uint64_t get_record_change_count() const { return 0; }
  // As save_revocations. The loaded record has the highest of each saved number.
  virtual void save_recovery_record(SiteId /*site_id*/, const proto::RecoveryRecord& /*record*/) {}
  virtual Result<proto::RecoveryRecord> load_recovery_record(SiteId /*site_id*/) {
    return proto::RecoveryRecord{};
  }
  // Converts the records that earlier releases wrote, once no member can run one of those.
  virtual void migrate_records(SiteId /*site_id*/) {}
  // Called before any client learns of the commit; see holds_log_entry in ledger/replica/offline.h.
  virtual void observe_commit(const CommitEvent& /*event*/) {}
};

}  // namespace fleetbrain
