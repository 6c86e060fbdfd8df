#include "placement/placement.h"

#include <deque>
#include <tuple>
#include <unordered_map>

#include "common/random.h"
#include "placement/pool_view.h"
#include "placement/site_subset.h"

namespace fleetbrain {
namespace {

// A robot stays on a brain at least this long before it is rebalanced. It covers the time that the
// other sites' placements take to show in the reports.
constexpr Duration kMinResidence = kLoadReportInterval * 5;
constexpr Duration kMoveTimeout = 1500ms;
constexpr Duration kComplaintDuration = 3s;

struct RobotRecord {
  RobotBrains brains;
  std::uint32_t owner_rack = 0;  // As counted in the standby's standby_counts_by_rack.
  BrainTime next_move_time;
  // Set while the robot has been advised to move from its owner to its standby.
  std::optional<BrainTime> move_deadline;
};

// The load difference that justifies a handover. Imbalance costs latency only near saturation, and
// in overload it only shifts the rate reduction between robots.
double compute_min_gain(const BrainView& source) {
  const double load = source.get_load();
  return source.load_per_robot / 2 + std::max(0.25 * (1 - load), 0.15 * (load - 1));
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
    return std::max(0, brain.placed_count + brain.moving_count);
  }

  void set_robot_brains(BrainTime now, RobotId robot_id, const RobotBrains& brains) {
    RobotRecord& robot = robots_[robot_id];
    if (robot.brains == brains) {
      return;
    }
    end_move(now, robot);
    count_robot(now, robot, -1);
    if (robot.brains.owner != brains.owner) {
      robot.next_move_time = now + kMinResidence;
    }
    robot.brains = brains;
    robot.owner_rack = brains.owner ? pool_.get_brain(now, *brains.owner).rack : 0;
    count_robot(now, robot, 1);
  }

  PlacementAdvice advise_robot(BrainTime now, RobotId robot_id, const RobotComplaint& complaint) {
    if (pool_.refresh_loads(now)) {
      expire_moves(now);
      lightest_index_ = find_lightest_brain(now, {});
    }
    const RobotBrains brains = robots_[robot_id].brains;
    const bool needs_standby = is_unusable(now, brains.standby, complaint.standby_unusable);
    const bool has_failed_owner =
        (complaint.owner_unusable || complaint.is_unanswered || !brains.owner) &&
        is_unusable(now, brains.owner, complaint.owner_unusable);
    if (!brains.owner || (has_failed_owner && needs_standby)) {
      return replace_owner(now, robot_id, brains);
    }
    if (needs_standby) {
      const std::optional<BrainId> standby = choose_standby(now, *brains.owner, brains.standby);
      if (standby) {
        set_robot_brains(now, robot_id, {brains.owner, standby});
      }
      return {.new_standby = standby};
    }
    return has_failed_owner ? PlacementAdvice{} : rebalance_robot(now, robot_id);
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
  bool is_unusable(BrainTime now, std::optional<BrainId> brain_id, bool has_complaint) {
    if (!brain_id) {
      return true;
    }
    BrainView& brain = pool_.get_brain(now, *brain_id);
    if (has_complaint) {
      brain.suspect_until = now + kComplaintDuration;
    }
    return has_complaint || PoolView::get_health(now, brain) == BrainHealth::kUnusable;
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

  std::optional<std::size_t> find_lightest_brain(BrainTime now, const RobotBrains& excluded) {
    return choose_brain(now, excluded, [](const BrainView& brain, BrainHealth health) {
      return std::tuple(health, brain.get_load(1));
    });
  }

  // While a site starts, the reports lack the robots that other sites are placing at the same time,
  // so the subset's weights decide. A brain that has not reported yet keeps its share.
  std::optional<std::size_t> find_starting_brain(BrainTime now, const RobotBrains& excluded) {
    return choose_brain(now, excluded, [&](const BrainView& brain, BrainHealth health) {
      const bool is_doubtful = health != BrainHealth::kHealthy && brain.report;
      const double share = (brain.placed_count + 0.5) / std::max(brain.weight, 1e-6);
      return std::tuple(is_doubtful, share * brain.load_per_robot, brain.get_load());
    });
  }

  PlacementAdvice replace_owner(BrainTime now, RobotId robot_id, const RobotBrains& failed) {
    const bool is_site_starting = !failed.owner && placed_robot_count_ < expected_robot_count_;
    const std::optional<std::size_t> index =
        is_site_starting ? find_starting_brain(now, failed) : find_lightest_brain(now, failed);
    if (!index) {
      return {};
    }
    const BrainId owner = pool_.get_brains()[*index].id;
    const std::optional<BrainId> standby = choose_standby(now, owner, failed.owner);
    set_robot_brains(now, robot_id, {owner, standby});
    return {.new_owner = owner, .new_standby = standby};
  }

  // Spreads the orphans of the owner, and of its whole rack, evenly over the other racks. The
  // site's replicas are a failure domain too: without them, a robot can get no further grant.
  std::optional<BrainId> choose_standby(BrainTime now, BrainId owner_id,
                                        std::optional<BrainId> excluded) {
    const BrainView& owner = pool_.get_brain(now, owner_id);
    const auto compute_score = [&](const BrainView& brain, BrainHealth health) {
      const std::vector<int>& counts = owner.standby_counts_by_brain;
      const int owner_orphan_count = brain.index < counts.size() ? counts[brain.index] : 0;
      const auto rack_entry = brain.standby_counts_by_rack.find(owner.rack);
      const int rack_orphan_count =
          rack_entry != brain.standby_counts_by_rack.end() ? rack_entry->second : 0;
      const double share = (rack_orphan_count + 0.5) / std::max(brain.weight, 0.25);
      const bool is_doubtful =
          health != BrainHealth::kHealthy && (brain.report || excluded.has_value());
      return std::tuple(is_doubtful, owner.is_replica && brain.is_replica, brain.rack == owner.rack,
                        (share + 2 * owner_orphan_count) * brain.load_per_robot);
    };
    const std::optional<std::size_t> index = choose_brain(now, {owner_id, excluded}, compute_score);
    return index ? std::optional(pool_.get_brains()[*index].id) : std::nullopt;
  }

  static bool is_worth_moving(BrainTime now, const BrainView& source, const BrainView& target) {
    return PoolView::get_health(now, target) == BrainHealth::kHealthy &&
           now >= target.next_arrival_time &&
           source.get_load() - target.get_load(1) > compute_min_gain(source);
  }

  PlacementAdvice rebalance_robot(BrainTime now, RobotId robot_id) {
    RobotRecord& robot = robots_[robot_id];
    const BrainView& source = pool_.get_brain(now, *robot.brains.owner);
    if (robot.move_deadline || now < robot.next_move_time || now < source.next_departure_time ||
        source.get_load() <= pool_.get_mean_load() + source.load_per_robot / 8 ||
        !lightest_index_ || !is_worth_moving(now, source, pool_.get_brains()[*lightest_index_])) {
      return {};
    }
    // Leaders break ties differently, so that they rarely choose one target together.
    const BrainView& lightest = pool_.get_brains()[*lightest_index_];
    const BrainView& standby = pool_.get_brain(now, *robot.brains.standby);
    PlacementAdvice advice{.move_to_standby = true};
    if (standby.get_load(1) > lightest.get_load(1) || !is_worth_moving(now, source, standby)) {
      advice.new_standby = lightest.id;
      set_robot_brains(now, robot_id, {source.id, lightest.id});
    }
    start_move(now, robot_id, robot);
    lightest_index_ = choose_brain(now, {}, [&](const BrainView& brain, BrainHealth health) {
      return std::tuple(health, now < brain.next_arrival_time, brain.get_load(1));
    });
    return advice;
  }

  // Other leaders may act on the same imbalance until it shows in the reports, so each limits its
  // rate in proportion to the brain's distance from the mean.
  [[nodiscard]] Duration compute_move_interval(const BrainView& brain) const {
    const double distance = std::abs(brain.get_load() - pool_.get_mean_load());
    return scale_duration(kLoadReportInterval * 6,
                          1 / std::max(1.0, distance / brain.load_per_robot));
  }

  void start_move(BrainTime now, RobotId robot_id, RobotRecord& robot) {
    BrainView& source = pool_.get_brain(now, *robot.brains.owner);
    BrainView& target = pool_.get_brain(now, *robot.brains.standby);
    source.next_departure_time = now + compute_move_interval(source);
    target.next_arrival_time = now + compute_move_interval(target);
    --source.moving_count;
    ++target.moving_count;
    robot.move_deadline = now + kMoveTimeout;
    robot.next_move_time = now + kMoveTimeout + kMinResidence;
    moving_robots_.emplace_back(now + kMoveTimeout, robot_id);
  }

  void end_move(BrainTime now, RobotRecord& robot) {
    if (robot.move_deadline) {
      robot.move_deadline.reset();
      ++pool_.get_brain(now, *robot.brains.owner).moving_count;
      --pool_.get_brain(now, *robot.brains.standby).moving_count;
    }
  }

  void expire_moves(BrainTime now) {
    for (; !moving_robots_.empty() && moving_robots_.front().first <= now;
         moving_robots_.pop_front()) {
      RobotRecord& robot = robots_[moving_robots_.front().second];
      if (robot.move_deadline == moving_robots_.front().first) {
        end_move(now, robot);
      }
    }
  }

  SiteId site_id_;
  Random random_;
  PoolView pool_;
  std::unordered_map<RobotId, RobotRecord> robots_;
  std::deque<std::pair<BrainTime, RobotId>> moving_robots_;  // By move_deadline.
  std::optional<std::size_t> lightest_index_;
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

PlacementAdvice Placement::advise_robot(BrainTime now, RobotId robot_id,
                                        const RobotComplaint& complaint) {
  return implementation_->advise_robot(now, robot_id, complaint);
}

std::vector<BrainLoad> Placement::get_brain_loads(BrainTime now) const {
  return implementation_->get_brain_loads(now);
}

}  // namespace fleetbrain
