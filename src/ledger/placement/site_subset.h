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

// Sizes the site's part of a zone that several sites use.
inline double get_site_weight(const SiteConfig& site) {
  return std::max(site.expected_robot_count, 1U);
}

// Returns the listed brains that a site uses, sorted by id. Every process derives the same subsets
// from the configuration, and the weights of each brain of a zone have the same sum over all sites,
// so leaders that cannot hear each other still load the pool evenly. See
// journal/decisions/placement/placement.md.
std::vector<SubsetMember> compute_site_subset(const ClusterConfig& config, SiteId site_id);

}  // namespace fleetbrain
