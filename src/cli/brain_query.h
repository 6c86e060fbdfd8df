#pragma once

#include "cli/output.h"

namespace fleetbrain {

// For a request to a leader that has just answered query_brains.
inline constexpr double kLeaderTimeoutS = 3;

// Asks every configured brain for GET /v1/brain. Returns one object per brain, with the added keys
// "zone", "joined", "rack", "api", "ledgers" and "state": ready, unready, draining, or down if it
// did not answer. Fails if every brain that answers refuses the token.
Result<Json> query_brains(const GlobalOptions& options, const ConfigFile& config);
// Appends the joined brains that report to a site's leader, with the keys that its status has for
// them. A site without a leader adds none.
Result<Json> query_all_brains(const GlobalOptions& options, const ConfigFile& config);
// Only those further rows.
Result<Json> query_joined_brains(const GlobalOptions& options, const ConfigFile& config);

// Where the API has one brain's status, with /drain and /resume below it.
struct BrainAddress {
  BrainConfig server;  // The brain itself, or for a joined one a leader to which it reports.
  std::string path;
};

Result<BrainAddress> locate_brain(const GlobalOptions& options, const ConfigFile& config,
                                  BrainId brain_id);

}  // namespace fleetbrain
