#pragma once

#include "api/api_handler.h"
#include "server/ledger_service.h"

namespace fleetbrain {

// Adds GET /v1/joined-brains/{brain}, and POST for its /drain and /resume. A joined brain's own API
// can be on a loopback address, so a brain that it reports to relays these as a BrainCommand.
void add_joined_brain_routes(ApiHandler& api, LedgerService& ledger);

}  // namespace fleetbrain
