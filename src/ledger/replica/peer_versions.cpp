#include "ledger/replica/peer_versions.h"

#include <fmt/core.h>

#include "raft/types.h"

namespace fleetbrain {

void PeerVersions::record_version(BrainTime now, BrainId peer_id,
                                  std::uint32_t max_ledger_version) {
  // Joined brains come and go, each with a new id.
  if (advertisements_.insert_or_assign(peer_id, Advertisement{now, max_ledger_version}).second) {
    std::erase_if(advertisements_, [&](const auto& entry) {
      return now - entry.second.receive_time > raft::Options{}.max_election_timeout;
    });
    std::erase_if(next_log_times_, [&](const auto& entry) { return entry.second < now; });
  }
}

std::optional<std::uint32_t> PeerVersions::find_version(BrainTime now, BrainId peer_id) const {
  const auto entry = advertisements_.find(peer_id);
  if (entry == advertisements_.end() ||
      now - entry->second.receive_time > raft::Options{}.max_election_timeout) {
    return std::nullopt;
  }
  return entry->second.max_ledger_version;
}

Result<> PeerVersions::check_support(BrainTime now, BrainId peer_id,
                                     std::uint32_t ledger_version) const {
  const std::uint32_t peer_version = find_version(now, peer_id).value_or(UINT32_MAX);
  if (peer_version < kMinPeerLedgerVersion) {
    return Error{fmt::format(
        "brain {} runs a release before 0.4.0, which cannot work with this one; upgrade that brain",
        peer_id.value)};
  }
  if (peer_version < ledger_version) {
    return Error{fmt::format(
        "the site has ledger_version={}, and brain {} supports up to {}; upgrade that brain",
        ledger_version, peer_id.value, peer_version)};
  }
  return {};
}

bool PeerVersions::admit_log_line(BrainTime now, BrainId peer_id) {
  constexpr Duration kLogInterval = 60s;
  BrainTime& next_time = next_log_times_.try_emplace(peer_id, now).first->second;
  if (now < next_time) {
    return false;
  }
  next_time = now + kLogInterval;
  return true;
}

}  // namespace fleetbrain
