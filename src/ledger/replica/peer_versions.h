#pragma once

#include <cstdint>
#include <map>
#include <optional>

#include "fleetbrain/identifiers.h"
#include "fleetbrain/result.h"
#include "fleetbrain/time.h"
#include "ledger/state/ledger_version.h"

namespace fleetbrain {

// That of release 0.4.0. The messages of a brain that supports less are refused.
inline constexpr std::uint32_t kMinPeerLedgerVersion = kLedgerVersion4;

// The highest ledger version that each other brain advertised in its last message.
class PeerVersions {
 public:
  void record_version(BrainTime now, BrainId peer_id, std::uint32_t max_ledger_version);
  // Returns std::nullopt if `peer_id` has sent no message recently: it may restart as any build.
  [[nodiscard]] std::optional<std::uint32_t> find_version(BrainTime now, BrainId peer_id) const;
  // Fails if `peer_id` is known to be too old for this build, or for a site with `ledger_version`.
  [[nodiscard]] Result<> check_support(BrainTime now, BrainId peer_id,
                                       std::uint32_t ledger_version = kMinPeerLedgerVersion) const;
  // Rate-limits the log lines about mismatches with `peer_id`. Returns true if one is due.
  bool admit_log_line(BrainTime now, BrainId peer_id);

 private:
  struct Advertisement {
    BrainTime receive_time;
    std::uint32_t max_ledger_version = 0;
  };

  std::map<BrainId, Advertisement> advertisements_;
  std::map<BrainId, BrainTime> next_log_times_;
};

}  // namespace fleetbrain
