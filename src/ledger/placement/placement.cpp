#include "ledger/placement/placement.h"

#include <cmath>
#include <tuple>
#include <unordered_map>

#include "ledger/placement/pool_view.h"
#include "ledger/placement/site_subset.h"
#include "support/common/random.h"

namespace fleetbrain {
namespace {

// A robot stays on a brain at least this long before it is rebalanced. It covers the time that the
// other sites' placements take to show in the reports.
constexpr Duration kMinOwnershipDuration = kLoadReportInterval * 5;
// The share of a brain's excess robots that leave per sync of all its robots, about once a second.
// Below 1, so that leaders acting on the same delayed reports do not overshoot together.
constexpr double kRebalancingGain = 0.7;
constexpr double kMinRefusedMoveRatio = 1.5;
constexpr double kMaxReachableOwnerLoad = 0.8;
// Scales the chance of a rebalancing target that shares a failure domain with the owner, because
// the target is the standby during the move. Above 0, so that every imbalance can be corrected.
constexpr double kSharedDomainWeight = 0.02;

struct RobotRecord {
  RobotBrains brains;
  std::uint32_t owner_rack = 0;  // As counted in the standby's standby_counts_by_rack.
  BrainTime next_move_time;
};

// The load difference that justifies a handover. Imbalance costs latency only near saturation, and
// in overload it only shifts the rate reduction between robots.
double compute_min_gain(const BrainView& source) {
  const double load = source.get_load();
  return source.load_per_robot / 2 + std::max(0.25 * (1 - load), 0.15 * (load - 1));
}

// How likely one failure takes both of a robot's brains; 0 is best. The site's replicas are the
// worst domain to share: without them, a robot can get no further grant.
int rank_shared_domains(const BrainView& owner, const BrainView& standby) {
  return (owner.is_replica && standby.is_replica ? 2 : 0) + (owner.rack == standby.rack ? 1 : 0);
}

// The placed counts lack the robots of a site whose ledger has not recorded their failover yet.
double get_peak_load(const BrainView& brain, int added_count) {
  const double reported_count = brain.report ? brain.report->robot_count() : 0;
  return std::max(brain.get_load(added_count),
                  (reported_count + added_count) * brain.load_per_robot);
}

// A brain that has never run a batch cannot tell that its policy has hung, and each such brain in a
// row costs a refused robot almost half a horizon.
bool is_untested(const BrainView& brain, const FailureReport& failure_report) {
  return failure_report.is_refused && !(brain.report && brain.report->capacity_hz() > 0);
}

}  // namespace

class Placement::Implementation {
 public:
  Implementation(SiteId site_id, std::uint64_t random_seed)
      : site_id_(site_id), random_(random_seed) {}

  void update_config(BrainTime now, const ClusterConfig& config) {
    pool_.update_config(now, config, site_id_);
    const SiteConfig* site = config.find_site(site_id_);
    expected_robot_count_ = site != nullptr ? static_cast<int>(site->expected_robot_count) : 0;
  }

  std::uint32_t handle_load_report(BrainTime now, const proto::LoadReport& report) {
    pool_.record_report(now, report);
    const BrainView& brain = pool_.get_brain(now, BrainId{report.brain_id()});
    return brain.placed_count;
  }

  void set_robot_brains(BrainTime now, RobotId robot_id, const RobotBrains& brains) {
    RobotRecord& robot = robots_[robot_id];
    if (robot.brains == brains) {
      return;
    }
    count_robot(now, robot, -1);
    if (robot.brains.owner != brains.owner) {
      robot.next_move_time = now + kMinOwnershipDuration;
    }
    robot.brains = brains;
    robot.owner_rack = brains.owner ? pool_.get_brain(now, *brains.owner).rack : 0;
    count_robot(now, robot, 1);
  }

  PlacementDecision decide_placement(BrainTime now, RobotId robot_id,
                                     const FailureReport& failure_report) {
    pool_.refresh_loads(now);
    const RobotBrains brains = robots_[robot_id].brains;
    const bool needs_standby = is_unusable(now, brains.standby, failure_report.standby_unusable);
    const bool has_failed_owner =
        (failure_report.owner_unusable || failure_report.is_unanswered || !brains.owner) &&
        is_unusable(now, brains.owner, failure_report.owner_unusable);
    if (!brains.owner || (has_failed_owner && needs_standby)) {
      return replace_owner(now, robot_id, brains, failure_report);
    }
    if (const std::optional<BrainId> target =
            failure_report.is_refused ? find_brain_with_capacity(now, brains, needs_standby)
                                      : std::nullopt) {
      set_robot_brains(now, robot_id, {brains.owner, target});
      return {.new_standby = target != brains.standby ? target : std::nullopt,
              .move_to_standby = true};
    }
    if (needs_standby ||
        (failure_report.is_empty() && has_better_standby(now, robots_[robot_id]))) {
      const std::optional<BrainId> standby =
          choose_standby(now, *brains.owner, brains.standby, failure_report);
      if (standby) {
        set_robot_brains(now, robot_id, {brains.owner, standby});
      }
      return {.new_standby = standby};
    }
    return has_failed_owner ? PlacementDecision{} : rebalance_robot(now, robot_id);
  }

  [[nodiscard]] std::vector<BrainLoad> get_brain_loads(BrainTime now) const {
    std::vector<BrainLoad> loads;
    for (const BrainView& brain : pool_.get_brains()) {
      if (brain.report && brain.is_configured) {
        loads.push_back({*brain.report, PoolView::is_lost(now, brain)});
      }
    }
    return loads;
  }

 private:
  // Also makes the brain a last resort for other robots if this robot has complained about it.
  bool is_unusable(BrainTime now, std::optional<BrainId> brain_id, bool has_failure_report) {
    if (!brain_id) {
      return true;
    }
    BrainView& brain = pool_.get_brain(now, *brain_id);
    if (has_failure_report) {
      brain.suspect_until = now + kSuspicionDuration;
    }
    return has_failure_report || PoolView::get_health(now, brain) == BrainHealth::kUnusable;
  }

  void count_robot(BrainTime now, const RobotRecord& robot, int change) {
    if (!robot.brains.owner) {
      return;
    }
    placed_robot_count_ += change;
    pool_.get_brain(now, *robot.brains.owner).placed_count += change;
    if (robot.brains.standby) {
      BrainView& standby = pool_.get_brain(now, *robot.brains.standby);
      standby.standby_counts_by_rack[robot.owner_rack] += change;
      std::vector<int>& counts = pool_.get_brain(now, *robot.brains.owner).standby_counts_by_brain;
      counts.resize(std::max(counts.size(), standby.index + 1));
      counts[standby.index] += change;
    }
  }

  // Returns the index of the usable brain with the lowest score, breaking ties at random.
  template <typename ComputeScore>
  std::optional<std::size_t> choose_brain(BrainTime now, const RobotBrains& excluded,
                                          const ComputeScore& compute_score) {
    const std::vector<std::size_t>& subset = pool_.get_subset();
    std::optional<std::size_t> best_index;
    std::invoke_result_t<ComputeScore, const BrainView&, BrainHealth> best_score{};
    const std::size_t offset = subset.empty() ? 0 : random_.draw_index(subset.size());
    for (std::size_t position = 0; position < subset.size(); ++position) {
      const BrainView& brain = pool_.get_brains()[subset[(offset + position) % subset.size()]];
      const BrainHealth health = PoolView::get_health(now, brain);
      if (health == BrainHealth::kUnusable || brain.id == excluded.owner ||
          brain.id == excluded.standby) {
        continue;
      }
      if (const auto score = compute_score(brain, health); !best_index || score < best_score) {
        best_index = brain.index;
        best_score = score;
      }
    }
    return best_index;
  }

  std::optional<std::size_t> find_least_loaded_brain(BrainTime now, const RobotBrains& excluded,
                                                     const FailureReport& failure_report) {
    return choose_brain(now, excluded, [&](const BrainView& brain, BrainHealth health) {
      return std::tuple(health, is_untested(brain, failure_report), brain.get_load(1));
    });
  }

  // The last resort of a robot without a usable brain: a brain that is only cut off from the ledger
  // can still serve. If it is dead, the robot complains again.
  PlacementDecision offer_lost_brain(BrainTime now, RobotId robot_id, const RobotBrains& failed) {
    std::vector<BrainId> lost_ids;
    for (const std::size_t index : pool_.get_subset()) {
      const BrainView& brain = pool_.get_brains()[index];
      if (PoolView::is_lost(now, brain) && brain.id != failed.owner && brain.id != failed.standby) {
        lost_ids.push_back(brain.id);
      }
    }
    if (!failed.owner || lost_ids.empty()) {
      return {};
    }
    const BrainId standby = lost_ids[random_.draw_index(lost_ids.size())];
    set_robot_brains(now, robot_id, {failed.owner, standby});
    return {.new_standby = standby};
  }

  // A robot that an overloaded owner refuses cannot wait for its turn in rebalancing. Returns the
  // standby if that would take the robot, or else another brain that would.
  std::optional<BrainId> find_brain_with_capacity(BrainTime now, const RobotBrains& brains,
                                                  bool needs_standby) {
    const double owner_load = get_peak_load(pool_.get_brain(now, *brains.owner), 0);
    if (owner_load <= 1) {
      return std::nullopt;
    }
    const std::optional<std::size_t> index =
        choose_brain(now, brains, [](const BrainView& brain, BrainHealth health) {
          return std::tuple(std::max(1.0, get_peak_load(brain, 1)), health);
        });
    // A saturated brain must be clearly better, so that overload of the whole pool moves nobody.
    double max_load = std::max(1.0, owner_load / kMinRefusedMoveRatio);
    std::optional<BrainId> target;
    if (const double load =
            needs_standby ? HUGE_VAL : get_peak_load(pool_.get_brain(now, *brains.standby), 1);
        load <= max_load) {
      target = brains.standby;
      max_load = load <= 1 ? 0 : std::max(1.0, load / kMinRefusedMoveRatio);
    }
    return index && get_peak_load(pool_.get_brains()[*index], 1) <= max_load
               ? std::optional(pool_.get_brains()[*index].id)
               : target;
  }

  // While a site starts, the reports lack the robots that other sites are placing at the same time,
  // so the subset's weights decide. A brain that has not reported yet keeps its share.
  std::optional<std::size_t> find_starting_brain(BrainTime now, const RobotBrains& excluded) {
    return choose_brain(now, excluded, [&](const BrainView& brain, BrainHealth health) {
      const bool is_doubtful = health != BrainHealth::kHealthy && brain.report;
      const double fraction = (brain.placed_count + 0.5) / std::max(brain.weight, 1e-6);
      return std::tuple(is_doubtful, fraction * brain.load_per_robot, brain.get_load());
    });
  }

  PlacementDecision replace_owner(BrainTime now, RobotId robot_id, const RobotBrains& failed,
                                  const FailureReport& failure_report) {
    const std::optional<BrainId> reachable = failure_report.forwarding_brain;
    const bool is_site_starting = !failed.owner && placed_robot_count_ < expected_robot_count_;
    const std::optional<std::size_t> index =
        is_site_starting ? find_starting_brain(now, failed)
                         : find_least_loaded_brain(now, failed, failure_report);
    if (!index) {
      return failure_report.owner_unusable && (failure_report.standby_unusable || !failed.standby)
                 ? offer_lost_brain(now, robot_id, failed)
                 : PlacementDecision{};
    }
    // Brains that the robots cannot reach look healthy from here. A robot that has lost both of its
    // brains therefore gets one that it is known to reach: as its owner, if that has ample room.
    const bool is_reachable_usable = failed.owner && reachable != failed.owner &&
                                     reachable != failed.standby &&
                                     !is_unusable(now, reachable, false) &&
                                     !is_untested(pool_.get_brain(now, *reachable), failure_report);
    const BrainId owner = is_reachable_usable && pool_.get_brain(now, *reachable).get_load(1) <=
                                                     kMaxReachableOwnerLoad
                              ? *reachable
                              : pool_.get_brains()[*index].id;
    const bool uses_reachable = is_reachable_usable && reachable != owner;
    const std::optional<BrainId> standby =
        uses_reachable ? reachable : choose_standby(now, owner, failed.owner, failure_report);
    set_robot_brains(now, robot_id, {owner, standby});
    return {.new_owner = owner, .new_standby = standby};
  }

  // A standby shares a failure domain with the owner after a refused move, or if no other brain was
  // healthy or reachable when it was chosen. One sample a call keeps the cost constant in a pool
  // that has no alternative.
  bool has_better_standby(BrainTime now, const RobotRecord& robot) {
    const int rank = rank_shared_domains(pool_.get_brain(now, *robot.brains.owner),
                                         pool_.get_brain(now, *robot.brains.standby));
    const std::vector<std::size_t>& subset = pool_.get_subset();
    if (rank == 0 || now < robot.next_move_time || subset.empty()) {
      return false;
    }
    const BrainView& sample = pool_.get_brains()[subset[random_.draw_index(subset.size())]];
    return PoolView::get_health(now, sample) == BrainHealth::kHealthy &&
           rank_shared_domains(pool_.get_brain(now, *robot.brains.owner), sample) < rank;
  }

  // Spreads the orphans of the owner, and of its whole rack, evenly over the other racks.
  std::optional<BrainId> choose_standby(BrainTime now, BrainId owner_id,
                                        std::optional<BrainId> excluded,
                                        const FailureReport& failure_report) {
    const BrainView& owner = pool_.get_brain(now, owner_id);
    const auto compute_score = [&](const BrainView& brain, BrainHealth health) {
      const std::vector<int>& counts = owner.standby_counts_by_brain;
      const int owner_failover_count = brain.index < counts.size() ? counts[brain.index] : 0;
      const auto rack_entry = brain.standby_counts_by_rack.find(owner.rack);
      const int rack_failover_count =
          rack_entry != brain.standby_counts_by_rack.end() ? rack_entry->second : 0;
      const double fraction = (rack_failover_count + 0.5) / std::max(brain.weight, 0.25);
      const bool is_doubtful = health != BrainHealth::kHealthy &&
                               (brain.report || excluded.has_value() ||
                                now - brain.report_time > kLoadReportInterval * 3 / 2);
      return std::tuple(is_doubtful, is_untested(brain, failure_report),
                        rank_shared_domains(owner, brain),
                        (fraction + 2 * owner_failover_count) * brain.load_per_robot);
    };
    const std::optional<std::size_t> index = choose_brain(now, {owner_id, excluded}, compute_score);
    return index ? std::optional(pool_.get_brains()[*index].id) : std::nullopt;
  }

  // Draws a healthy brain in proportion to the number of robots that it lacks to reach the mean.
  const BrainView* draw_target(BrainTime now, const BrainView& source) {
    const BrainView* target = nullptr;
    double total_weight = 0;
    for (const std::size_t index : pool_.get_subset()) {
      const BrainView& brain = pool_.get_brains()[index];
      const double deficit = (pool_.get_mean_load() - brain.get_load()) / brain.load_per_robot;
      if (deficit > 0 && PoolView::get_health(now, brain) == BrainHealth::kHealthy) {
        const double weight =
            deficit * (rank_shared_domains(source, brain) > 0 ? kSharedDomainWeight : 1);
        total_weight += weight;
        target = random_.draw_bernoulli(weight / total_weight) ? &brain : target;
      }
    }
    return target;
  }

  // Each robot decides independently, so the flows out of a brain and into a brain are proportional
  // to their distances from the mean, however many sites share them.
  PlacementDecision rebalance_robot(BrainTime now, RobotId robot_id) {
    RobotRecord& robot = robots_[robot_id];
    const BrainView& source = pool_.get_brain(now, *robot.brains.owner);
    const double excess_fraction = 1 - pool_.get_mean_load() / source.get_load();
    if (now < robot.next_move_time || !random_.draw_bernoulli(kRebalancingGain * excess_fraction)) {
      return {};
    }
    const BrainView* target = draw_target(now, source);
    if (target == nullptr || source.get_load() - target->get_load(1) <= compute_min_gain(source)) {
      return {};
    }
    robot.next_move_time = now + kMinOwnershipDuration;
    if (target->id == robot.brains.standby) {
      return {.move_to_standby = true};
    }
    set_robot_brains(now, robot_id, {source.id, target->id});
    return {.new_standby = target->id, .move_to_standby = true};
  }

  SiteId site_id_;
  Random random_;
  PoolView pool_;
  std::unordered_map<RobotId, RobotRecord> robots_;
  int expected_robot_count_ = 0;
  int placed_robot_count_ = 0;
};

Placement::Placement(BrainTime now, const std::shared_ptr<const ClusterConfig>& config,
                     SiteId site_id, std::uint64_t random_seed)
    : implementation_(std::make_unique<Implementation>(site_id, random_seed)) {
  update_config(now, config);
}

Placement::~Placement() = default;

void Placement::update_config(BrainTime now, const std::shared_ptr<const ClusterConfig>& config) {
  implementation_->update_config(now, *config);
}

std::uint32_t Placement::handle_load_report(BrainTime now, const proto::LoadReport& report) {
  return implementation_->handle_load_report(now, report);
}

void Placement::set_robot_brains(BrainTime now, RobotId robot_id, const RobotBrains& brains) {
  implementation_->set_robot_brains(now, robot_id, brains);
}

PlacementDecision Placement::decide_placement(BrainTime now, RobotId robot_id,
                                              const FailureReport& failure_report) {
  return implementation_->decide_placement(now, robot_id, failure_report);
}

std::vector<BrainLoad> Placement::get_brain_loads(BrainTime now) const {
  return implementation_->get_brain_loads(now);
}

}  // namespace fleetbrain
