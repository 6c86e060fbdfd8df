#include "ledger/placement/placement.h"

#include <cmath>
#include <tuple>
#include <unordered_map>

#include "ledger/placement/brain_balancer.h"
#include "ledger/placement/brain_loads.h"
#include "ledger/placement/brain_ranking.h"
#include "ledger/placement/robot_record.h"
#include "ledger/placement/scaling_advisor.h"
#include "ledger/placement/site_subset.h"
#include "ledger/placement/version_balancer.h"
#include "ledger/placement/zone_balancer.h"
#include "support/common/random.h"

namespace fleetbrain {

class Placement::Implementation {
 public:
  Implementation(SiteId site_id, std::uint64_t random_seed)
      : site_id_(site_id), random_(random_seed) {}

  void update_config(BrainTime now, const std::shared_ptr<const ClusterConfig>& config) {
    pool_.update_config(now, config, site_id_);
    const SiteConfig* site = config->find_site(site_id_);
    expected_robot_count_ = site != nullptr ? static_cast<int>(site->expected_robot_count) : 0;
  }

  proto::LoadReportReply handle_load_report(BrainTime now, const proto::LoadReport& report) {
    pool_.record_report(now, report);
    pool_.refresh_loads(now);
    const BrainView& brain = pool_.get_brain(now, BrainId{report.brain_id()});
    const int placed_count = brain.placed_count;
    proto::LoadReportReply reply;
    reply.set_placed_robot_count(placed_count);
    reply.set_placed_demand_hz(static_cast<float>(placed_count * pool_.get_robot_demand_hz()));
    const ZoneView& zone = pool_.get_zones()[brain.zone_index];
    reply.set_requests_evacuation(zone.is_evacuating());
    reply.set_needs_brain(!brain.is_in_subset &&
                          (brain.has_leases() || pool_.needs_brain(now, zone.name)));
    return reply;
  }

  proto::LoadReportReply handle_capacity_offer(BrainTime now, std::string_view zone_name) {
    pool_.refresh_loads(now);
    proto::LoadReportReply reply;
    reply.set_needs_brain(pool_.needs_brain(now, zone_name));
    return reply;
  }

  void sample_demand(BrainTime now, std::uint64_t queued_task_count) {
    pool_.refresh_loads(now);
    advisor_.record_sample(now, pool_, queued_task_count);
  }

  [[nodiscard]] std::vector<proto::ZoneStatus> get_zone_statuses() const {
    return advisor_.describe_zones(pool_);
  }

  BrainView* find_owner(BrainTime now, RobotId robot_id) {
    pool_.refresh_loads(now);
    const std::optional<BrainId> owner = robots_[robot_id].brains.owner;
    return owner ? &pool_.get_brain(now, *owner) : nullptr;
  }

  void set_version_goal(RobotId robot_id, VersionGoal goal) {
    RobotRecord& robot = robots_[robot_id];
    robot.joints.model_version = std::move(goal.version);
    robot.joints.standby_version = std::move(goal.standby_version);
    robot.allows_version_move = goal.allows_move;
  }

  void set_robot_brains(BrainTime now, RobotId robot_id, const RobotBrains& brains) {
    RobotRecord& robot = robots_[robot_id];
    if (robot.brains == brains) {
      return;
    }
    count_robot(now, robot, -1);
    if (robot.brains.owner != brains.owner) {
      robot.next_move_time = now + kMinOwnershipDuration;
      if (robot.brains.owner && brains.owner && now >= robot.move_advice_expiry) {
        pool_.record_departure(now, *robot.brains.owner);
        robot.abandoned_owner = robot.brains.owner;
      }
      robot.move_advice_expiry = BrainTime::min();
    }
    robot.brains = brains;
    robot.owner_rack = brains.owner ? pool_.get_brain(now, *brains.owner).rack : 0;
    count_robot(now, robot, 1);
  }

  PlacementDecision decide_placement(BrainTime now, RobotId robot_id,
                                     const FailureReport& failure_report) {
    pool_.refresh_loads(now);
    const RobotBrains brains = robots_[robot_id].brains;
    const auto abandoned_owner = std::exchange(robots_[robot_id].abandoned_owner, std::nullopt);
    if (failure_report.has_path_fault && brains.owner) {
      pool_.record_path_fault(now, abandoned_owner.value_or(*brains.owner));
    }
    JointCompatibility& joints = robots_[robot_id].joints;
    // An owner that has restarted in another pool refuses the robot, and no longer reports here.
    if (failure_report.has_joint_mismatch && brains.owner &&
        (!pool_.get_brain(now, *brains.owner).is_allowed() ||
         PoolView::is_lost(now, pool_.get_brain(now, *brains.owner)))) {
      joints.forget_fingerprints();
      return replace_owner(now, robot_id, {.owner = brains.owner}, failure_report);
    }
    if (!brains.owner) {
      joints.forget_fingerprints();
    } else if (failure_report.has_joint_mismatch) {
      joints.record_mismatch(pool_.get_brain(now, *brains.owner));
    } else if (failure_report.is_served) {
      joints.record_match(pool_.get_brain(now, *brains.owner));
    }
    const bool needs_standby =
        is_unusable(now, brains.standby, failure_report.standby_unusable) ||
        !joints.is_compatible(pool_.get_brain(now, *brains.standby)) ||
        (brains.owner && !is_valid_pair(pool_.get_brain(now, *brains.owner),
                                        pool_.get_brain(now, *brains.standby)));
    const bool has_failed_owner =
        (failure_report.owner_unusable || failure_report.is_unanswered || !brains.owner) &&
        is_unusable(now, brains.owner, failure_report.owner_unusable);
    if (!brains.owner || (has_failed_owner && needs_standby)) {
      // Without a matching brain, another one at least tells the robot which joint differs.
      if (!has_compatible_brain(now, joints)) {
        joints.forget_fingerprints();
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
    if (!needs_standby && !has_failed_owner && !joints.model_version.empty()) {
      if (const std::optional<PlacementDecision> decision = plan_version_change(now, robot_id)) {
        return *decision;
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
    const auto& report = pool_.get_brain(now, *brains.owner).report;
    const bool needs_cache = failure_report.has_attempt && report && report->keeps_caches();
    return has_failed_owner || needs_cache
               ? PlacementDecision{}
               : plan_move(now, robot_id, /*is_urgent=*/false, std::nullopt);
  }

  [[nodiscard]] const PoolView& get_pool() const { return pool_; }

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
    pool_.count_placed_robot(now, *robot.brains.owner, change);
    if (robot.brains.standby) {
      BrainView& standby = pool_.get_brain(now, *robot.brains.standby);
      standby.standby_counts_by_rack[robot.owner_rack] += change;
      std::vector<int>& counts = pool_.get_brain(now, *robot.brains.owner).standby_counts_by_brain;
      counts.resize(std::max(counts.size(), standby.index + 1));
      counts[standby.index] += change;
    }
  }

  // Returns the index of the usable brain with the lowest score, preferred ones first, breaking
  // ties at random.
  template <typename ComputeScore>
  std::optional<std::size_t> choose_brain(BrainTime now, const JointCompatibility& joints,
                                          const RobotBrains& excluded,
                                          const ComputeScore& compute_score,
                                          bool requires_home = false) {
    const std::vector<std::size_t>& subset = pool_.get_subset();
    std::optional<std::size_t> best_index;
    std::pair<bool, std::invoke_result_t<ComputeScore, const BrainView&, BrainHealth>> best_score{};
    const std::size_t offset = subset.empty() ? 0 : random_.draw_index(subset.size());
    for (std::size_t position = 0; position < subset.size(); ++position) {
      const BrainView& brain = pool_.get_brains()[subset[(offset + position) % subset.size()]];
      const BrainHealth health = PoolView::get_health(now, brain);
      if (health == BrainHealth::kUnusable || brain.id == excluded.owner ||
          brain.id == excluded.standby || !joints.is_compatible(brain) ||
          (requires_home && !brain.is_home())) {
        continue;
      }
      if (const auto score = std::pair(!joints.is_preferred(brain), compute_score(brain, health));
          !best_index || score < best_score) {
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
      return std::tuple(health, is_untested(brain, failure_report), rank_zone(pool_, brain),
                        brain.get_mean_load() + brain.load_per_robot);
    });
  }

  // Makes a lost brain the standby, for lack of a usable one: it may be partitioned from the ledger
  // only. If it has failed, the robot reports standby_unusable again.
  PlacementDecision offer_lost_brain(BrainTime now, RobotId robot_id, const RobotBrains& failed) {
    std::vector<BrainId> lost_ids;
    for (const std::size_t index : pool_.get_subset()) {
      const BrainView& brain = pool_.get_brains()[index];
      if (PoolView::is_lost(now, brain) && brain.id != failed.owner && brain.id != failed.standby &&
          failed.owner && is_valid_pair(pool_.get_brain(now, *failed.owner), brain)) {
        lost_ids.push_back(brain.id);
      }
    }
    if (lost_ids.empty()) {
      return {};
    }
    const BrainId standby = lost_ids[random_.draw_index(lost_ids.size())];
    set_robot_brains(now, robot_id, {failed.owner, standby});
    return {.new_standby = standby};
  }

  // While a site starts, the reports lack the robots that other sites are placing at the same time,
  // so the subset's weights decide. A brain that has not reported yet keeps its share.
  std::optional<std::size_t> find_starting_brain(BrainTime now, const JointCompatibility& joints,
                                                 const RobotBrains& excluded) {
    return choose_brain(now, joints, excluded, [&](const BrainView& brain, BrainHealth health) {
      const bool is_doubtful = health != BrainHealth::kHealthy && brain.report;
      const double fraction = (brain.placed_count + 0.5) / std::max(brain.weight, 1e-6);
      return std::tuple(is_doubtful, rank_zone(pool_, brain), fraction * brain.load_per_robot,
                        brain.get_mean_load());
    });
  }

  PlacementDecision replace_owner(BrainTime now, RobotId robot_id, const RobotBrains& failed,
                                  const FailureReport& failure_report) {
    const std::optional<BrainId> reachable = failure_report.forwarding_brain;
    const JointCompatibility& joints = robots_[robot_id].joints;
    const bool is_site_starting = !failed.owner && placed_robot_count_ < expected_robot_count_;
    const std::optional<std::size_t> index =
        is_site_starting ? find_starting_brain(now, joints, failed)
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
    const BrainId owner = is_reachable_usable &&
                                  joints.is_preferred(pool_.get_brain(now, *reachable)) &&
                                  pool_.get_brain(now, *reachable).get_mean_load() <
                                      kAmpleCapacityLoad * pool_.get_nominal_rate_load() &&
                                  rank_zone(pool_, pool_.get_brain(now, *reachable)) <=
                                      rank_zone(pool_, pool_.get_brains()[*index])
                              ? *reachable
                              : pool_.get_brains()[*index].id;
    const bool uses_reachable =
        is_reachable_usable && reachable != owner &&
        is_valid_pair(pool_.get_brain(now, owner), pool_.get_brain(now, *reachable));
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
    const int rank = rank_standby(pool_.get_brain(now, *robot.brains.owner),
                                  pool_.get_brain(now, *robot.brains.standby));
    const std::vector<std::size_t>& subset = pool_.get_subset();
    if (rank == 0 || now < robot.next_move_time || subset.empty()) {
      return false;
    }
    const BrainView& sample = pool_.get_brains()[subset[random_.draw_index(subset.size())]];
    return PoolView::get_health(now, sample) == BrainHealth::kHealthy &&
           robot.joints.get_standby_preference(pool_.get_brain(now, *robot.brains.owner))
               .is_preferred(sample) &&
           rank_standby(pool_.get_brain(now, *robot.brains.owner), sample) < rank;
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
      return std::tuple(is_doubtful, is_untested(brain, failure_report), rank_standby(owner, brain),
                        (fraction + 2 * owner_failover_count) * brain.load_per_robot);
    };
    const std::optional<std::size_t> index =
        choose_brain(now, joints.get_standby_preference(owner), {owner_id, excluded}, compute_score,
                     !owner.is_home());
    return index ? std::optional(pool_.get_brains()[*index].id) : std::nullopt;
  }

  // The only rule that moves a robot for load. Each robot draws independently, so the flows out of
  // and into a brain are proportional to its distance from the subset's load, however many sites
  // share it. An urgent move skips that draw and kMinOwnershipDuration.
  PlacementDecision plan_move(BrainTime now, RobotId robot_id, bool is_urgent,
                              std::optional<BrainId> excluded) {
    RobotRecord& robot = robots_[robot_id];
    const BrainView& source = pool_.get_brain(now, *robot.brains.owner);
    if (!is_urgent &&
        (now >= robot.next_move_time || pool_.get_zones()[source.zone_index].is_evacuating()) &&
        draw_zone_departure(pool_, source, random_)) {
      if (source.is_home()) {
        return advise_move(now, robot_id, draw_overflow_target(now, pool_, robot.joints, random_));
      }
      return plan_return(now, robot_id, /*leaves_zone=*/true);
    }
    const double level =
        is_urgent ? std::max(pool_.get_subset_load(), 1.0) : pool_.get_zone_load(source.zone_index);
    const double excess_fraction = 1 - level / compute_move_cost(source, is_urgent);
    const bool is_due = is_urgent || (now >= robot.next_move_time &&
                                      random_.draw_bernoulli(kRebalancingGain * excess_fraction));
    const BrainView* target = is_due ? draw_target(now, pool_, robot.joints, source,
                                                   {level, is_urgent, excluded}, random_)
                                     : nullptr;
    return target == nullptr || is_valid_pair(source, *target)
               ? advise_move(now, robot_id, target)
               : plan_return(now, robot_id, /*leaves_zone=*/false);
  }

  // Gives the robot an owner, and then a standby, with the model version that each should have.
  // Returns std::nullopt if there is nothing to do.
  std::optional<PlacementDecision> plan_version_change(BrainTime now, RobotId robot_id) {
    const RobotRecord& robot = robots_[robot_id];
    const BrainView& owner = pool_.get_brain(now, *robot.brains.owner);
    if (robot.allows_version_move && !robot.joints.is_preferred(owner)) {
      if (const auto* target = versions_.draw_target(now, pool_, robot.joints, owner, random_)) {
        PlacementDecision decision = advise_move(now, robot_id, target);
        decision.changes_version = true;
        return decision;
      }
    }
    const JointCompatibility preference = robot.joints.get_standby_preference(owner);
    if (preference.is_preferred(pool_.get_brain(now, *robot.brains.standby))) {
      return std::nullopt;
    }
    const auto standby = choose_standby(now, robot.joints, owner.id, robot.brains.standby, {});
    if (!standby || !preference.is_preferred(pool_.get_brain(now, *standby)) ||
        PoolView::get_health(now, pool_.get_brain(now, *standby)) != BrainHealth::kHealthy) {
      return std::nullopt;
    }
    set_robot_brains(now, robot_id, {owner.id, standby});
    return PlacementDecision{.new_standby = standby};
  }

  // Moves a robot to its standby at home.
  PlacementDecision plan_return(BrainTime now, RobotId robot_id, bool leaves_zone) {
    const RobotRecord& robot = robots_[robot_id];
    const BrainView& standby = pool_.get_brain(now, *robot.brains.standby);
    if (PoolView::get_health(now, standby) != BrainHealth::kHealthy ||
        !(leaves_zone || robot.joints.is_preferred(standby)) ||
        !can_return_home(pool_, pool_.get_brain(now, *robot.brains.owner), leaves_zone)) {
      return {};
    }
    return advise_move(now, robot_id, &standby);
  }

  PlacementDecision advise_move(BrainTime now, RobotId robot_id, const BrainView* target) {
    if (target == nullptr) {
      return {};
    }
    RobotRecord& robot = robots_[robot_id];
    robot.next_move_time = robot.move_advice_expiry = now + kMinOwnershipDuration;
    if (target->id == robot.brains.standby) {
      return {.move_to_standby = true};
    }
    set_robot_brains(now, robot_id, {robot.brains.owner, target->id});
    return {.new_standby = target->id, .move_to_standby = true};
  }

  SiteId site_id_;
  Random random_;
  PoolView pool_;
  ScalingAdvisor advisor_;
  VersionBalancer versions_;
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

proto::LoadReportReply Placement::handle_capacity_offer(BrainTime now, std::string_view zone_name) {
  return implementation_->handle_capacity_offer(now, zone_name);
}

void Placement::sample_demand(BrainTime now, std::uint64_t queued_task_count) {
  implementation_->sample_demand(now, queued_task_count);
}

std::vector<proto::ZoneStatus> Placement::get_zone_statuses() const {
  return implementation_->get_zone_statuses();
}

void Placement::set_robot_brains(BrainTime now, RobotId robot_id, const RobotBrains& brains) {
  implementation_->set_robot_brains(now, robot_id, brains);
}

void Placement::set_version_goal(RobotId robot_id, VersionGoal goal) {
  implementation_->set_version_goal(robot_id, std::move(goal));
}

PlacementDecision Placement::decide_placement(BrainTime now, RobotId robot_id,
                                              const FailureReport& failure_report) {
  return implementation_->decide_placement(now, robot_id, failure_report);
}

BrainView* Placement::find_owner(BrainTime now, RobotId robot_id) {
  return implementation_->find_owner(now, robot_id);
}

const BrainConfig* Placement::find_remote_brain(RobotId robot_id) const {
  const std::vector<BrainId>& brain_ids = implementation_->get_pool().get_remote_brain_ids();
  return brain_ids.empty()
             ? nullptr
             : get_directory().find_brain(brain_ids[robot_id.value % brain_ids.size()]);
}

const BrainDirectory& Placement::get_directory() const {
  return implementation_->get_pool().get_directory();
}

std::vector<BrainLoad> Placement::get_brain_loads(BrainTime now) const {
  return list_brain_loads(now, implementation_->get_pool());
}

}  // namespace fleetbrain
