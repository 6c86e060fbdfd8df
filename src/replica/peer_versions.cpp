#include "replica/peer_versions.h"

#include "ledger/ledger_version.h"
#include "raft/types.h"

namespace fleetbrain {

void PeerVersions::record_version(BrainTime now, BrainId peer_id,
                                  std::uint32_t max_ledger_version) {
  // A build that supports only version 1 does not set the field.
  advertisements_[peer_id] = {now, std::max(max_ledger_version, kLedgerVersion1)};
}

std::optional<std::uint32_t> PeerVersions::find_version(BrainTime now, BrainId peer_id) const {
  const auto entry = advertisements_.find(peer_id);
  if (entry == advertisements_.end() ||
      now - entry->second.receive_time > raft::Options{}.max_election_timeout) {
    return std::nullopt;
  }
  return entry->second.max_ledger_version;
}

}  // namespace fleetbrain
