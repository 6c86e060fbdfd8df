#pragma once

#include "server/metric_list.h"
#include "server/server_status.h"

namespace fleetbrain {

// Adds the histograms, and the workers' busy time.
void add_timing_metrics(const ServerStatus& status, const ClusterConfig& config, MetricList& list);

}  // namespace fleetbrain
