#pragma once

#include "cli/output.h"

namespace fleetbrain {

// Asks every configured brain for GET /v1/brain. Returns one object per brain, with the added keys
// "rack", "api", "ledgers" and "state": ready, unready, draining, or down if it did not answer.
// Fails if every brain that answers refuses the token.
Result<Json> query_brains(const GlobalOptions& options, const ConfigFile& config);

}  // namespace fleetbrain
