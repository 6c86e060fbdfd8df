#pragma once

#include "ledger/state/task_transaction.h"

// After a restore, a forced recovery or a reinstatement, no task runs until every robot has
// reported completely, or an operator has accepted by name that its picks can repeat.
namespace fleetbrain {

// Returns false, and changes nothing, unless start.generation() exceeds the site's.
bool start_generation(TaskTransaction& transaction, const proto::GenerationStart& start);
// The positions show how many picks the lost ledger had, including those of other robots.
void record_reported_positions(TaskTransaction& transaction, const proto::Outcome& outcome);
proto::LedgerResponse resume_site(TaskTransaction& transaction,
                                  const proto::ResumeRequest& request);

// Sets the fields of `status` that say what the site waits for.
void describe_hold(const SiteHistory& history, const RobotRegistry& robots,
                   proto::SiteStatus& status);

}  // namespace fleetbrain
