#pragma once

#include "cli/global_options.h"

namespace fleetbrain {

struct RestartCheckArguments {
  BrainId brain_id;
  // Accepts the outage of a site that has no spare member, provided that all its members work, and
  // a shortage of capacity.
  bool accepts_outage = false;
};

// `brain check-restart`. Waits until every site keeps its quorum without the brain, and no
// missing worker is needed for the demand. Fails if that takes longer than --timeout.
Result<> run_restart_check(const GlobalOptions& options, const RestartCheckArguments& arguments);

}  // namespace fleetbrain
