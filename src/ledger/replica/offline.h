#pragma once

#include <functional>

#include "config/cluster_config.h"
#include "fleetbrain/result.h"
#include "ledger/state/site_host.h"
#include "proto/storage.pb.h"
#include "storage/key_value_store.h"

// Operations on a Disk that no LedgerNode is using.
namespace fleetbrain {

// Writes a site's initial state. It must write the same values on every member.
using StatePreloader = std::function<void(StateStore& state)>;

// Creates one member's replica of a new group. Call it once in the life of the group, on the disk
// of each brain in site.replicas. Fails if the disk already holds data of this site.
Result<> bootstrap_replica(Disk& disk, const SiteConfig& site,
                           const StatePreloader& preloader = {});

// Returns the chunks of one snapshot in order.
using ChunkSource = std::function<Result<proto::SnapshotChunk>()>;

// As bootstrap_replica, but the group starts from a snapshot, in the highest `generation` of its
// members; take it from get_next_generation. After a failure the disk holds no data of this site.
Result<> restore_replica(Disk& disk, const SiteConfig& site, std::uint32_t generation,
                         const ChunkSource& read_chunk);

using ValueReader = std::function<std::optional<std::string>(std::string_view key)>;

// Returns whether the store that `read_value` reads holds the log entry (index, term), or a
// snapshot that includes it.
bool holds_log_entry(const ValueReader& read_value, std::uint64_t index, std::uint64_t term);

}  // namespace fleetbrain
