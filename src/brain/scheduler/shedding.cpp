#include "brain/scheduler/shedding.h"

#include <algorithm>
#include <tuple>

namespace fleetbrain {
namespace {

// A robot that has been shed this long takes the place of an idle one, so that the tasks pinned to
// it progress.
constexpr Duration kRotationTime = 30s;

}  // namespace

double SheddingPlan::Site::get_served_fraction(int change) const {
  return static_cast<double>(std::ssize(served) + change) /
         static_cast<double>(served.size() + shed.size());
}

SheddingPlan::SheddingPlan(BrainTime now, const std::vector<RobotService*>& robots) : now_(now) {
  for (RobotService* robot : robots) {
    Site& site = sites_[robot->site_id];
    (robot->state == ServiceState::kServed ? site.served : site.shed).push_back(robot);
  }
  for (auto& [site_id, site] : sites_) {
    served_count_ += site.served.size();
    std::ranges::stable_sort(site.served, std::greater{}, [](const RobotService* robot) {
      return std::tuple(robot->has_task, robot->state_time);
    });
    std::ranges::stable_sort(site.shed, std::greater{}, [](const RobotService* robot) {
      return std::tuple(!robot->has_task, robot->state_time);
    });
  }
}

SheddingPlan::Site* SheddingPlan::find_site_to_shed() {
  const auto get_rank = [](const Site& site) {
    return std::tuple(!site.served.back()->has_task, site.get_served_fraction(-1));
  };
  Site* best = nullptr;
  for (auto& [site_id, site] : sites_) {
    if (!site.served.empty() && (best == nullptr || get_rank(site) > get_rank(*best))) {
      best = &site;
    }
  }
  return best;
}

SheddingPlan::Site* SheddingPlan::find_site_to_readmit() {
  const auto get_rank = [&](const Site& site) {
    const RobotService& robot = *site.shed.back();
    return std::tuple(!robot.has_task, now_ - robot.state_time < kRotationTime,
                      site.get_served_fraction(1));
  };
  Site* best = nullptr;
  for (auto& [site_id, site] : sites_) {
    if (!site.shed.empty() && (best == nullptr || get_rank(site) < get_rank(*best))) {
      best = &site;
    }
  }
  return best;
}

void SheddingPlan::move_robot(std::vector<RobotService*>& source,
                              std::vector<RobotService*>& target, ServiceState state) {
  RobotService* robot = source.back();
  source.pop_back();
  robot->state = state;
  robot->state_time = now_;
  target.insert(target.begin(), robot);
}

void SheddingPlan::set_served_count(std::size_t served_count) {
  for (; served_count_ > served_count; --served_count_) {
    Site& site = *find_site_to_shed();
    move_robot(site.served, site.shed, ServiceState::kShed);
  }
  for (Site* site = nullptr;
       served_count_ < served_count && (site = find_site_to_readmit()) != nullptr;
       ++served_count_) {
    move_robot(site->shed, site->served, ServiceState::kServed);
  }
}

bool SheddingPlan::exchange_robots() {
  Site* source_member = find_site_to_shed();
  Site* recipient = find_site_to_readmit();
  if (source_member == nullptr || recipient == nullptr || source_member->served.back()->has_task) {
    return false;
  }
  const RobotService& candidate = *recipient->shed.back();
  const bool is_unfair =
      source_member->get_served_fraction(-1) >= recipient->get_served_fraction(1);
  if (!candidate.has_task && !is_unfair && now_ - candidate.state_time < kRotationTime) {
    return false;
  }
  move_robot(recipient->shed, recipient->served, ServiceState::kServed);
  move_robot(source_member->served, source_member->shed, ServiceState::kShed);
  return true;
}

}  // namespace fleetbrain
