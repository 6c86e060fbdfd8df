#pragma once

#include <string_view>

#include "sim/real/deployment.h"

// Keeps simulated arms from the real tasks and robots of a cluster that the run did not start.
namespace fleetbrain::sim {

// Fails unless simulated arms may run the task.
Result<> check_simulated_task(std::string_view task_id);

// Fails if a site of `scenario` has a real robot or an open real task. Waits for each site's
// leader.
Result<> check_simulated_sites(const Scenario& scenario, const Deployment& deployment);

}  // namespace fleetbrain::sim
