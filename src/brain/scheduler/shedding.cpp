#include "brain/scheduler/shedding.h"

#include <algorithm>
#include <tuple>

namespace fleetbrain {
namespace {

// The robot with the lowest key is the next to change its state.
auto get_candidate_key(const RobotService* robot) {
  const int rank = static_cast<int>(robot->demand.shed_rank);
  const bool is_shed = robot->state == ServiceState::kShed;
  return std::tuple(is_shed ? -rank : rank, robot->state_time);
}

}  // namespace

double SheddingPlan::Site::get_served_fraction(int change) const {
  return static_cast<double>(std::ssize(served) + change) /
         static_cast<double>(served.size() + shed.size());
}

void SheddingPlan::Site::insert_robot(RobotService* robot) {
  std::vector<RobotService*>& list = robot->state == ServiceState::kServed ? served : shed;
  list.insert(
      std::ranges::upper_bound(list, get_candidate_key(robot), std::greater{}, get_candidate_key),
      robot);
}

SheddingPlan::SheddingPlan(BrainTime now, const std::vector<RobotService*>& robots,
                           const RequestRates& min_rates)
    : now_(now), min_rates_(min_rates) {
  for (RobotService* robot : robots) {
    // Shedding a held robot frees no worker, and a refusal takes as many packets as a held chunk.
    if (!robot->demand.is_held) {
      Site& site = sites_[robot->site_id];
      (robot->state == ServiceState::kServed ? site.served : site.shed).push_back(robot);
    }
  }
  for (auto& [site_id, site] : sites_) {
    std::ranges::stable_sort(site.served, std::greater{}, get_candidate_key);
    std::ranges::stable_sort(site.shed, std::greater{}, get_candidate_key);
    served_count_ += std::ssize(site.served);
    served_demand_hz_ += compute_demand_hz(site.served, min_rates);
  }
}

SheddingPlan::Site* SheddingPlan::find_site_to_shed() {
  const auto get_key = [](const Site& site) {
    return std::tuple(site.served.back()->demand.shed_rank, -site.get_served_fraction(-1));
  };
  Site* best = nullptr;
  for (auto& [site_id, site] : sites_) {
    if (!site.served.empty() && (best == nullptr || get_key(site) < get_key(*best))) {
      best = &site;
    }
  }
  return best;
}

SheddingPlan::Site* SheddingPlan::find_site_to_readmit() {
  const auto get_key = [&](const Site& site) {
    const RobotService& robot = *site.shed.back();
    return std::tuple(robot.demand.shed_rank, -site.get_served_fraction(1));
  };
  Site* best = nullptr;
  for (auto& [site_id, site] : sites_) {
    if (!site.shed.empty() && (best == nullptr || get_key(site) > get_key(*best))) {
      best = &site;
    }
  }
  return best;
}

void SheddingPlan::change_state(Site& site, ServiceState state) {
  const int change = state == ServiceState::kServed ? 1 : -1;
  std::vector<RobotService*>& source = change > 0 ? site.shed : site.served;
  RobotService* robot = source.back();
  source.pop_back();
  robot->state = state;
  robot->state_time = now_;
  site.insert_robot(robot);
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
        served_demand_hz_ + min_rates_.get_demand_hz(*site->shed.back()) > limit_hz) {
      return;
    }
    change_state(*site, ServiceState::kServed);
  }
}

void SheddingPlan::exchange_robots() {
  Site* source = find_site_to_shed();
  Site* target = find_site_to_readmit();
  if (source == nullptr || target == nullptr) {
    return;
  }
  const RobotService& candidate = *target->shed.back();
  const ShedRank served_rank = source->served.back()->demand.shed_rank;
  const bool is_unfair = source->get_served_fraction(-1) >= target->get_served_fraction(1);
  if (candidate.demand.shed_rank > served_rank || (served_rank == ShedRank::kIdle && is_unfair)) {
    change_state(*target, ServiceState::kServed);
    change_state(*source, ServiceState::kShed);
  }
}

}  // namespace fleetbrain
