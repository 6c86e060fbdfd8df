#pragma once

#include <string>
#include <vector>

#include "config/cluster_config.h"

namespace fleetbrain {

// Returns one sentence for each failure of a brain, rack or WAN that the site does not survive.
std::vector<std::string> list_layout_warnings(const ClusterConfig& cluster, const SiteConfig& site);

}  // namespace fleetbrain
