#pragma once

#include <cstdint>
#include <string>

#include "config/key_revocations.h"
#include "ledger/numbering/generation.h"
#include "ledger/state/site_state.h"

// Decides when a leader starts a generation, and builds the command that does so.
namespace fleetbrain {

// The site's active ledger version.
std::uint32_t read_ledger_version(StateStore& store);
constexpr std::uint32_t get_min_ledger_version(std::uint32_t generation) {
  return generation > kMaxCountedGeneration ? kLedgerVersion2 : kLedgerVersion1;
}

void merge_recovery_record(const proto::RecoveryRecord& source, proto::RecoveryRecord& target);

// Whether a restore or a forced recovery has begun `term_generation` since `state` was written.
bool precedes_term_generation(const SiteState& state, std::uint32_t term_generation);

// Returns `term_generation`, which derives from a clock, if it exceeds `used_generation`, and
// otherwise a generation that does.
std::uint32_t choose_generation(std::uint32_t term_generation, std::uint32_t used_generation);

// The command that must be applied before a site serves from a state that may lack committed
// commands. It holds all assignments, makes every robot boot again, and repeats `revocations`.
// start.generation() must exceed every one that the site has used.
std::string make_generation_command(const SiteState& state, proto::GenerationStart start,
                                    WallTime time,
                                    const std::vector<KeyRevocation>& revocations = {});

}  // namespace fleetbrain
