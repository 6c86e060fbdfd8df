#include "ledger/placement/placement.h"

#include <cmath>
#include <tuple>
#include <unordered_map>

#include "ledger/placement/joint_compatibility.h"
#include "ledger/placement/site_subset.h"
#include "support/common/random.h"

namespace fleetbrain {
namespace {

// Exceeds the time until a move shows in the reports of both brains to every site.
constexpr Duration kMinOwnershipDuration = kLoadReportInterval * 5;
// The fraction of a brain's excess robots that leave per kSyncInterval. It is below 1, so that
// leaders that act on the same delayed reports do not overshoot together.
constexpr double kRebalancingGain = 0.7;
// The hysteresis per unit of distance from the loads at which imbalance lowers a request rate.
constexpr double kHysteresisSlope = 0.25;
// The least hysteresis, as a fraction of the load. It exceeds the noise of the sites' mean demands.
constexpr double kMinHysteresisFraction = 0.05;
// Scales the probability of a move's target that is kSuspect or shares a failure domain with the
// owner: the target is the standby during the move. Above 0, so that every imbalance is corrected.
constexpr double kRiskyTargetWeight = 0.02;

struct RobotRecord {
  RobotBrains brains;
  std::uint32_t owner_rack = 0;  // As counted in the standby's standby_counts_by_rack.
  BrainTime next_move_time;
  JointCompatibility joints;
};

// How likely one failure takes both of a robot's brains; 0 is best. The site's replicas are the
// worst domain to share: without them, a robot can get no further grant.
int rank_shared_domains(const BrainView& owner, const BrainView& standby) {
  return (owner.is_replica && standby.is_replica ? 2 : 0) + (owner.rack == standby.rack ? 1 : 0);
}

// The cost that moves minimize. A refused robot needs capacity now, so the current load counts too.
double compute_move_cost(const BrainView& brain, bool is_urgent) {
  return std::max(brain.get_mean_load(), is_urgent ? brain.get_current_load() : 0);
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

  void update_config(BrainTime now, const std::shared_ptr<const ClusterConfig>& config) {
    directory_.update_config(config);
    pool_.update_config(now, *config, site_id_);
    const SiteConfig* site = config->find_site(site_id_);
    expected_robot_count_ = site != nullptr ? static_cast<int>(site->expected_robot_count) : 0;
  }

  proto::LoadReportReply handle_load_report(BrainTime now, const proto::LoadReport& report) {
    pool_.record_report(now, report);
    pool_.refresh_loads(now);
    const int placed_count = pool_.get_brain(now, BrainId{report.brain_id()}).placed_count;
    proto::LoadReportReply reply;
    reply.set_placed_robot_count(placed_count);
    reply.set_placed_demand_hz(static_cast<float>(placed_count * pool_.get_robot_demand_hz()));
    return reply;
  }

  BrainView* find_owner(BrainTime now, RobotId robot_id) {
    pool_.refresh_loads(now);
    const std::optional<BrainId> owner = robots_[robot_id].brains.owner;
    return owner ? &pool_.get_brain(now, *owner) : nullptr;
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
    JointCompatibility& joints = robots_[robot_id].joints;
    if (!brains.owner) {
      joints = {};
    } else if (failure_report.has_joint_mismatch) {
      joints.record_mismatch(pool_.get_brain(now, *brains.owner));
    } else if (failure_report.is_served) {
      joints.record_match(pool_.get_brain(now, *brains.owner));
    }
    const bool needs_standby = is_unusable(now, brains.standby, failure_report.standby_unusable) ||
                               !joints.is_compatible(pool_.get_brain(now, *brains.standby));
    const bool has_failed_owner =
        (failure_report.owner_unusable || failure_report.is_unanswered || !brains.owner) &&
        is_unusable(now, brains.owner, failure_report.owner_unusable);
    if (!brains.owner || (has_failed_owner && needs_standby)) {
      // Without a matching brain, another one at least tells the robot which joint differs.
      if (!has_compatible_brain(now, joints)) {
        joints = {};
      }
      return replace_owner(now, robot_id, brains, failure_report);
    }
    if (failure_report.has_joint_mismatch) {
      return joints.is_compatible(pool_.get_brain(now, *brains.owner))
                 ? PlacementDecision{}
                 : replace_owner(now, robot_id, {.owner = brains.owner}, failure_report);
    }
    if (failure_report.is_refused &&
        compute_move_cost(pool_.get_brain(now, *brains.owner), /*is_urgent=*/true) > 1) {
      const PlacementDecision decision = plan_move(now, robot_id, /*is_urgent=*/true,
                                                   needs_standby ? brains.standby : std::nullopt);
      if (decision.move_to_standby || !needs_standby) {
        return decision;
      }
    }
    if (needs_standby ||
        (failure_report.is_empty() && has_better_standby(now, robots_[robot_id]))) {
      const std::optional<BrainId> standby =
          choose_standby(now, joints, *brains.owner, brains.standby, failure_report);
      if (standby) {
        set_robot_brains(now, robot_id, {brains.owner, standby});
      }
      return {.new_standby = standby};
    }
    return has_failed_owner ? PlacementDecision{}
                            : plan_move(now, robot_id, /*is_urgent=*/false, std::nullopt);
  }

  [[nodiscard]] const BrainDirectory& get_directory() const { return directory_; }

  [[nodiscard]] std::vector<BrainLoad> get_brain_loads(BrainTime now) const {
    std::vector<BrainLoad> loads;
    for (const BrainView& brain : pool_.get_brains()) {
      if (brain.report && brain.is_configured) {
        loads.push_back({*brain.report, PoolView::is_lost(now, brain)});
      } else if (brain.weight > 0 && PoolView::is_lost(now, brain)) {
        loads.push_back({.is_lost = true});
        loads.back().report.set_brain_id(brain.id.value);
      }
    }
    return loads;
  }

 private:
  // With `has_failure_report`, the brain also becomes kSuspect for all other robots.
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

  [[nodiscard]] bool has_compatible_brain(BrainTime now, const JointCompatibility& joints) const {
    return std::ranges::any_of(pool_.get_subset(), [&](std::size_t index) {
      const BrainView& brain = pool_.get_brains()[index];
      return !PoolView::is_lost(now, brain) && joints.is_compatible(brain);
    });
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
  std::optional<std::size_t> choose_brain(BrainTime now, const JointCompatibility& joints,
                                          const RobotBrains& excluded,
                                          const ComputeScore& compute_score) {
    const std::vector<std::size_t>& subset = pool_.get_subset();
    std::optional<std::size_t> best_index;
    std::invoke_result_t<ComputeScore, const BrainView&, BrainHealth> best_score{};
    const std::size_t offset = subset.empty() ? 0 : random_.draw_index(subset.size());
    for (std::size_t position = 0; position < subset.size(); ++position) {
      const BrainView& brain = pool_.get_brains()[subset[(offset + position) % subset.size()]];
      const BrainHealth health = PoolView::get_health(now, brain);
      if (health == BrainHealth::kUnusable || brain.id == excluded.owner ||
          brain.id == excluded.standby || !joints.is_compatible(brain)) {
        continue;
      }
      if (const auto score = compute_score(brain, health); !best_index || score < best_score) {
        best_index = brain.index;
        best_score = score;
      }
    }
    return best_index;
  }

  std::optional<std::size_t> find_least_loaded_brain(BrainTime now,
                                                     const JointCompatibility& joints,
                                                     const RobotBrains& excluded,
                                                     const FailureReport& failure_report) {
    return choose_brain(now, joints, excluded, [&](const BrainView& brain, BrainHealth health) {
      return std::tuple(health, is_untested(brain, failure_report),
                        brain.get_mean_load() + brain.load_per_robot);
    });
  }

  // Makes a lost brain the standby, for lack of a usable one: it may be partitioned from the ledger
  // only. If it has failed, the robot reports standby_unusable again.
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

  // While a site starts, the reports lack the robots that other sites are placing at the same time,
  // so the subset's weights decide. A brain that has not reported yet keeps its share.
  std::optional<std::size_t> find_starting_brain(BrainTime now, const RobotBrains& excluded) {
    return choose_brain(
        now, /*joints=*/{}, excluded, [&](const BrainView& brain, BrainHealth health) {
          const bool is_doubtful = health != BrainHealth::kHealthy && brain.report;
          const double fraction = (brain.placed_count + 0.5) / std::max(brain.weight, 1e-6);
          return std::tuple(is_doubtful, fraction * brain.load_per_robot, brain.get_mean_load());
        });
  }

  PlacementDecision replace_owner(BrainTime now, RobotId robot_id, const RobotBrains& failed,
                                  const FailureReport& failure_report) {
    const std::optional<BrainId> reachable = failure_report.forwarding_brain;
    const JointCompatibility& joints = robots_[robot_id].joints;
    const bool is_site_starting = !failed.owner && placed_robot_count_ < expected_robot_count_;
    const std::optional<std::size_t> index =
        is_site_starting ? find_starting_brain(now, failed)
                         : find_least_loaded_brain(now, joints, failed, failure_report);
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
                                     joints.is_compatible(pool_.get_brain(now, *reachable)) &&
                                     !is_untested(pool_.get_brain(now, *reachable), failure_report);
    const BrainId owner =
        is_reachable_usable && pool_.get_brain(now, *reachable).get_mean_load() <
                                   kAmpleCapacityLoad * pool_.get_nominal_rate_load()
            ? *reachable
            : pool_.get_brains()[*index].id;
    const bool uses_reachable = is_reachable_usable && reachable != owner;
    const std::optional<BrainId> standby =
        uses_reachable ? reachable
                       : choose_standby(now, joints, owner, failed.owner, failure_report);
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
           robot.joints.is_compatible(sample) &&
           rank_shared_domains(pool_.get_brain(now, *robot.brains.owner), sample) < rank;
  }

  // Spreads the orphans of the owner, and of its whole rack, evenly over the other racks.
  std::optional<BrainId> choose_standby(BrainTime now, const JointCompatibility& joints,
                                        BrainId owner_id, std::optional<BrainId> excluded,
                                        const FailureReport& failure_report) {
    const BrainView& owner = pool_.get_brain(now, owner_id);
    const auto compute_score = [&](const BrainView& brain, BrainHealth health) {
      const std::vector<int>& counts = owner.standby_counts_by_brain;
      const int owner_failover_count = brain.index < counts.size() ? counts[brain.index] : 0;
      const auto rack_entry = brain.standby_counts_by_rack.find(owner.rack);
      const int rack_failover_count =
          rack_entry != brain.standby_counts_by_rack.end() ? rack_entry->second : 0;
      const double fraction = (rack_failover_count + 0.5) / std::max(brain.weight, 0.25);
      const bool is_doubtful =
          health != BrainHealth::kHealthy &&
          (brain.report || excluded.has_value() || PoolView::is_report_overdue(now, brain));
      return std::tuple(is_doubtful, is_untested(brain, failure_report),
                        rank_shared_domains(owner, brain),
                        (fraction + 2 * owner_failover_count) * brain.load_per_robot);
    };
    const std::optional<std::size_t> index =
        choose_brain(now, joints, {owner_id, excluded}, compute_score);
    return index ? std::optional(pool_.get_brains()[*index].id) : std::nullopt;
  }

  // Draws a brain in proportion to the demand that it lacks to reach `level`.
  const BrainView* draw_target(BrainTime now, const JointCompatibility& joints,
                               const BrainView& source, double level, bool is_urgent,
                               std::optional<BrainId> excluded) {
    const BrainHealth worst_health = is_urgent ? BrainHealth::kSuspect : BrainHealth::kHealthy;
    const BrainView* target = nullptr;
    double total_weight = 0;
    for (const std::size_t index : pool_.get_subset()) {
      const BrainView& brain = pool_.get_brains()[index];
      const double cost = compute_move_cost(brain, is_urgent);
      const BrainHealth health = PoolView::get_health(now, brain);
      if (cost < level && health <= worst_health && brain.id != excluded &&
          joints.is_compatible(brain) && exceeds_hysteresis(source, brain, is_urgent)) {
        const bool is_risky =
            health != BrainHealth::kHealthy || rank_shared_domains(source, brain) > 0;
        const double weight =
            (level - cost) * brain.capacity_hz * (is_risky ? kRiskyTargetWeight : 1);
        total_weight += weight;
        target = random_.draw_bernoulli(weight / total_weight) ? &brain : target;
      }
    }
    return target;
  }

  // Imbalance lowers no rate below get_nominal_rate_load(), and above a load of 1 it only shifts
  // the reduction between robots, so the hysteresis grows with the distance from that interval.
  [[nodiscard]] bool exceeds_hysteresis(const BrainView& source, const BrainView& target,
                                        bool is_urgent) const {
    const double source_cost = compute_move_cost(source, is_urgent);
    const double target_cost = compute_move_cost(target, is_urgent) + target.load_per_robot;
    const double distance = std::max(pool_.get_nominal_rate_load() - source_cost, source_cost - 1);
    const double hysteresis =
        std::max(kHysteresisSlope * distance, kMinHysteresisFraction * source_cost);
    return source_cost - target_cost > source.load_per_robot / 2 + hysteresis;
  }

  // The only rule that moves a robot for load. Each robot draws independently, so the flows out of
  // and into a brain are proportional to its distance from the subset's load, however many sites
  // share it. An urgent move skips that draw and kMinOwnershipDuration.
  PlacementDecision plan_move(BrainTime now, RobotId robot_id, bool is_urgent,
                              std::optional<BrainId> excluded) {
    RobotRecord& robot = robots_[robot_id];
    const BrainView& source = pool_.get_brain(now, *robot.brains.owner);
    const double level = std::max(pool_.get_subset_load(), is_urgent ? 1.0 : 0.0);
    const double excess_fraction = 1 - level / compute_move_cost(source, is_urgent);
    const bool is_due = is_urgent || (now >= robot.next_move_time &&
                                      random_.draw_bernoulli(kRebalancingGain * excess_fraction));
    const BrainView* target =
        is_due ? draw_target(now, robot.joints, source, level, is_urgent, excluded) : nullptr;
    if (target == nullptr) {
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
  BrainDirectory directory_;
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
  implementation_->update_config(now, config);
}

proto::LoadReportReply Placement::handle_load_report(BrainTime now,
                                                     const proto::LoadReport& report) {
  return implementation_->handle_load_report(now, report);
}

void Placement::set_robot_brains(BrainTime now, RobotId robot_id, const RobotBrains& brains) {
  implementation_->set_robot_brains(now, robot_id, brains);
}

PlacementDecision Placement::decide_placement(BrainTime now, RobotId robot_id,
                                              const FailureReport& failure_report) {
  return implementation_->decide_placement(now, robot_id, failure_report);
}

BrainView* Placement::find_owner(BrainTime now, RobotId robot_id) {
  return implementation_->find_owner(now, robot_id);
}

const BrainDirectory& Placement::get_directory() const { return implementation_->get_directory(); }

std::vector<BrainLoad> Placement::get_brain_loads(BrainTime now) const {
  return implementation_->get_brain_loads(now);
}

}  // namespace fleetbrain
