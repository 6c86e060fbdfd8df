#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <vector>

#include "config/cluster_config.h"
#include "proto/load.pb.h"

namespace fleetbrain {

// Ordered from the best candidate for a new grant to the worst.
enum class BrainHealth : std::uint8_t {
  kHealthy,
  kSuspect,  // A report is overdue, or a robot could not use the brain.
  kUnusable  // Lost, draining, unable to compute, or no longer configured.
};

// What a site's leader knows about one brain.
// How long a brain is a last resort after a robot or the brain itself has reported it unusable.
inline constexpr Duration kSuspicionDuration = 3s;

struct BrainView {
  BrainId id;
  std::size_t index = 0;  // In PoolView::get_brains().
  std::uint32_t rack = 0;
  std::uint32_t worker_count = 1;
  bool is_configured = false;
  bool is_replica = false;  // Of this site's ledger.
  double weight = 0;        // See SubsetMember.

  std::optional<proto::LoadReport> report;
  BrainTime report_time;  // Until the first report, the time at which the brain became known.
  BrainTime suspect_until;
  double load_per_robot = 0;

  int placed_count = 0;  // This site's robots that the brain owns.
  // This site's standby grants on the brain, by the owner's rack.
  std::map<std::uint32_t, int> standby_counts_by_rack;
  // Standby grants of the robots that the brain owns, by the standby's index.
  std::vector<int> standby_counts_by_brain;

  [[nodiscard]] double get_load(int extra_robot_count = 0) const {
    const int other_count = report ? static_cast<int>(report->other_site_robot_count()) : 0;
    return (placed_count + other_count + extra_robot_count) * load_per_robot;
  }
};

// A site leader's view of the brains, built from the configuration and from load reports.
class PoolView {
 public:
  void update_config(BrainTime now, const ClusterConfig& config, SiteId site_id);
  void record_report(BrainTime now, const proto::LoadReport& report);
  // Recomputes capacities and the mean load, at a bounded rate.
  void refresh_loads(BrainTime now);

  // Adds the brain if it is unknown, which invalidates references to other brains.
  BrainView& get_brain(BrainTime now, BrainId brain_id);
  [[nodiscard]] std::vector<BrainView>& get_brains() { return brains_; }
  [[nodiscard]] const std::vector<BrainView>& get_brains() const { return brains_; }
  // Indices of the site's subset.
  [[nodiscard]] const std::vector<std::size_t>& get_subset() const { return subset_; }
  // Over the healthy brains of the subset.
  [[nodiscard]] double get_mean_load() const { return mean_load_; }
  [[nodiscard]] static BrainHealth get_health(BrainTime now, const BrainView& brain);
  [[nodiscard]] static bool is_lost(BrainTime now, const BrainView& brain);

 private:
  [[nodiscard]] double compute_median_worker_capacity(BrainTime now) const;

  std::vector<BrainView> brains_;  // Append-only, so that indices stay valid.
  std::map<BrainId, std::size_t> indices_;
  std::vector<std::size_t> subset_;
  double rate_hz_ = 0;
  double mean_load_ = 0;
  BrainTime next_refresh_time_ = BrainTime::min();
};

}  // namespace fleetbrain
