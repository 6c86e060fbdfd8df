#pragma once

#include <vector>

#include "config/cluster_config.h"

namespace fleetbrain {

// How often a brain reports to the leader of each site whose subset contains it.
inline constexpr Duration kLoadReportInterval = 250ms;

// One brain of a site's subset.
struct SubsetMember {
  BrainId brain_id;
  // Proportional to the number of the site's robots that start on this brain. It is 0 for a brain
  // that only holds standbys and rebalanced robots.
  double weight = 0;
};

// Returns the brains that a site uses, sorted by id. Every process derives the same subsets from
// the configuration, and each brain's weights have the same sum over all sites, so leaders that
// cannot hear each other still load the pool evenly. See journal/decisions/placement/placement.md.
std::vector<SubsetMember> compute_site_subset(const ClusterConfig& config, SiteId site_id);

}  // namespace fleetbrain
