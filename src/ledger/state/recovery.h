#pragma once

#include <cstdint>
#include <string>

#include "config/key_revocations.h"
#include "ledger/numbering/generation.h"
#include "ledger/state/ledger_version.h"
#include "ledger/state/site_host.h"

namespace fleetbrain {

// The generation that prefixes the site's epochs, boot counts, attempts and feed cursors.
std::uint32_t read_generation(StateStore& store);
// The site's active ledger version.
std::uint32_t read_ledger_version(StateStore& store);
constexpr std::uint32_t get_min_ledger_version(std::uint32_t generation) {
  return generation > kMaxCountedGeneration ? kLedgerVersion2 : kLedgerVersion1;
}

// The command that must be applied before a site serves from a state that may lack committed
// commands: after a restore or a forced recovery. It puts every open task in doubt and makes every
// robot boot again. `generation` must exceed every one that the site has used, and be at most
// kMaxGeneration. The command has no effect unless `generation` exceeds the stored one. Leadership
// terms must keep increasing across generations. It also repeats `revocations`, from ledger version
// 2 on.
std::string make_generation_command(std::uint32_t generation, WallTime time,
                                    std::uint32_t ledger_version,
                                    const std::vector<KeyRevocation>& revocations = {});

}  // namespace fleetbrain
