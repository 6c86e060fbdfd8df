#include "brain/scheduler/shedding.h"

#include <algorithm>

namespace fleetbrain {

// Among equals, the robot that was added last is next.
void SheddingPlan::Candidates::append_robot(RobotService* robot) {
  const int rank = static_cast<int>(robot->demand.shed_rank);
  const bool is_shed = robot->state == ServiceState::kShed;
  entries_.push_back({{is_shed ? -rank : rank, robot->state_time, -++append_count_}, robot});
}

void SheddingPlan::Candidates::build_heap() {
  std::ranges::make_heap(entries_, std::greater{}, &Entry::key);
}

void SheddingPlan::Candidates::push_robot(RobotService* robot) {
  append_robot(robot);
  std::ranges::push_heap(entries_, std::greater{}, &Entry::key);
}

RobotService* SheddingPlan::Candidates::pop_robot() {
  std::ranges::pop_heap(entries_, std::greater{}, &Entry::key);
  RobotService* robot = entries_.back().robot;
  entries_.pop_back();
  return robot;
}

double SheddingPlan::Site::get_served_fraction(int change) const {
  return static_cast<double>(served.get_size() + change) /
         static_cast<double>(served.get_size() + shed.get_size());
}

SheddingPlan::SheddingPlan(BrainTime now, const std::vector<RobotService*>& robots,
                           const RequestRates& min_rates)
    : now_(now), min_rates_(min_rates) {
  for (RobotService* robot : robots) {
    // Shedding a held robot frees no worker, and a refusal takes as many packets as a held chunk.
    if (!robot->demand.is_held) {
      Site& site = sites_[robot->site_id];
      const bool is_served = robot->state == ServiceState::kServed;
      (is_served ? site.served : site.shed).append_robot(robot);
      served_demand_hz_ += is_served ? min_rates.get_demand_hz(*robot) : 0;
    }
  }
  for (auto& [site_id, site] : sites_) {
    site.served.build_heap();
    site.shed.build_heap();
    served_count_ += site.served.get_size();
  }
}

SheddingPlan::Site* SheddingPlan::find_site_to_shed() {
  const auto get_key = [](const Site& site) {
    return std::tuple(site.served.get_next().demand.shed_rank, -site.get_served_fraction(-1));
  };
  Site* best = nullptr;
  for (auto& [site_id, site] : sites_) {
    if (site.served.get_size() > 0 && (best == nullptr || get_key(site) < get_key(*best))) {
      best = &site;
    }
  }
  return best;
}

SheddingPlan::Site* SheddingPlan::find_site_to_readmit() {
  const auto get_key = [&](const Site& site) {
    const RobotService& robot = site.shed.get_next();
    return std::tuple(robot.demand.shed_rank, -site.get_served_fraction(1));
  };
  Site* best = nullptr;
  for (auto& [site_id, site] : sites_) {
    if (site.shed.get_size() > 0 && (best == nullptr || get_key(site) > get_key(*best))) {
      best = &site;
    }
  }
  return best;
}

void SheddingPlan::change_state(Site& site, ServiceState state) {
  const int change = state == ServiceState::kServed ? 1 : -1;
  RobotService* robot = (change > 0 ? site.shed : site.served).pop_robot();
  robot->state = state;
  robot->state_time = now_;
  (change > 0 ? site.served : site.shed).push_robot(robot);
  served_count_ += change;
  served_demand_hz_ += change * min_rates_.get_demand_hz(*robot);
}

void SheddingPlan::shed_robots(double limit_hz) {
  while (served_count_ > 1 && served_demand_hz_ > limit_hz) {
    change_state(*find_site_to_shed(), ServiceState::kShed);
  }
}

void SheddingPlan::readmit_robots(double limit_hz) {
  while (Site* site = find_site_to_readmit()) {
    if (served_count_ > 0 &&
        served_demand_hz_ + min_rates_.get_demand_hz(site->shed.get_next()) > limit_hz) {
      return;
    }
    change_state(*site, ServiceState::kServed);
  }
}

bool SheddingPlan::exchange_robots(ShedRank max_fair_rank) {
  Site* source = find_site_to_shed();
  Site* target = find_site_to_readmit();
  if (source == nullptr || target == nullptr) {
    return false;
  }
  const RobotService& candidate = target->shed.get_next();
  const ShedRank served_rank = source->served.get_next().demand.shed_rank;
  const bool is_unfair = source->get_served_fraction(-1) >= target->get_served_fraction(1);
  const ShedRank shed_rank = candidate.demand.shed_rank;
  if (shed_rank < served_rank ||
      (shed_rank == served_rank && (served_rank > max_fair_rank || !is_unfair))) {
    return false;
  }
  change_state(*target, ServiceState::kServed);
  change_state(*source, ServiceState::kShed);
  return true;
}

}  // namespace fleetbrain
