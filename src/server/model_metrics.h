#pragma once

#include <string>

#include "proto/site_status.pb.h"
#include "server/metric_list.h"

namespace fleetbrain {

// Each pool's robots, tasks, model versions and rollout, as the site's leader sees them.
void add_model_metrics(const proto::SiteStatus& site, const std::string& site_name,
                       MetricList& list);

}  // namespace fleetbrain
