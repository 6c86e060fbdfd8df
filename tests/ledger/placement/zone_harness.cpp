#include "zone_harness.h"

namespace fleetbrain {
namespace {

std::shared_ptr<ClusterConfig> make_edge_config(std::uint32_t brain_count) {
  auto config = std::make_shared<ClusterConfig>();
  for (std::uint32_t id = 0; id < brain_count; ++id) {
    config->brains.push_back({.id = BrainId{id}, .rack = id, .zone = "edge"});
  }
  config->brains.push_back({.id = BrainId{brain_count}, .zone = "other_edge"});
  config->sites = {
      {.id = SiteId{0}, .replicas = {BrainId{0}}, .home_zone = "edge"},
      {.id = SiteId{1}, .replicas = {BrainId{brain_count}}, .home_zone = "other_edge"}};
  return config;
}

}  // namespace

ZoneHarness::ZoneHarness() : placement(now, make_edge_config(kHomeBrainCount), SiteId{0}, 1) {
  for (std::uint32_t id = 0; id < kHomeBrainCount; ++id) {
    brains[BrainId{id}] = {"edge"};
  }
  brains[BrainId{kHomeBrainCount}] = {"other_edge", 1ms};
}

BrainId ZoneHarness::join_brains(const Brain& brain, int count) {
  const BrainId first_id{next_brain_id};
  for (int index = 0; index < count; ++index) {
    brains[BrainId{next_brain_id++}] = brain;
  }
  return first_id;
}

void ZoneHarness::stop_zone(const std::string& zone) {
  std::erase_if(brains, [&](const auto& entry) { return entry.second.zone == zone; });
}

void ZoneHarness::send_reports() {
  for (const auto& [brain_id, brain] : brains) {
    if (random.draw_bernoulli(brain.report_loss)) {
      continue;
    }
    const auto robot_count =
        static_cast<std::uint32_t>(std::ranges::count(robots, brain_id, &RobotBrains::owner));
    proto::LoadReport report;
    report.set_brain_id(brain_id.value);
    report.set_send_time_ns(to_nanoseconds(now));
    report.set_capacity_hz(kBrainCapacityHz);
    report.set_can_serve(true);
    report.set_min_rate_hz(5);
    report.set_site_robot_count(robot_count);
    report.set_site_demand_hz(robot_demand_hz * static_cast<float>(robot_count));
    report.set_other_site_demand_hz(brain.other_site_demand_hz);
    report.set_demand_hz(report.site_demand_hz() + report.other_site_demand_hz());
    report.set_active_robot_count(static_cast<std::uint32_t>(report.demand_hz() / 10));
    report.set_round_trip_us(static_cast<std::uint32_t>(brain.round_trip / 1us));
    report.set_stall_fraction(brain.stall_fraction);
    report.set_site_share(brain.site_share);
    if (brain_id.value > kHomeBrainCount) {
      proto::BrainAnnouncement& announcement = *report.mutable_announcement();
      announcement.set_zone(brain.zone);
      announcement.set_worker_count(1);
      announcement.set_robot_address(std::string(16, 'a'));
      announcement.set_robot_port(1);
      announcement.set_reply_age_ms(static_cast<std::uint32_t>(brain.reply_age / 1ms));
    }
    evacuating_ids.erase(brain_id);
    if (placement.handle_load_report(now, report).requests_evacuation()) {
      evacuating_ids.insert(brain_id);
    }
  }
}

void ZoneHarness::sync_robot(std::uint32_t index) {
  RobotBrains& robot = robots[index];
  const bool has_black_hole = robot.owner && index % 4 == 0 && brains.contains(*robot.owner) &&
                              black_hole_zones.contains(brains[*robot.owner].zone);
  if (robot.owner && (has_black_hole || !brains.contains(*robot.owner) ||
                      unreachable_zones.contains(brains[*robot.owner].zone))) {
    robot = {robot.standby, std::nullopt};
    placement.set_robot_brains(now, RobotId{index}, robot);
  }
  const PlacementDecision decision = placement.decide_placement(
      now, RobotId{index},
      {.has_path_fault = has_black_hole || (has_site_wide_path_faults && index % 4 == 0)});
  move_count += (robot.owner && decision.new_owner) || decision.move_to_standby ? 1 : 0;
  robot = {decision.new_owner ? decision.new_owner : robot.owner,
           decision.new_standby ? decision.new_standby : robot.standby};
  ASSERT_TRUE(robot.owner && robot.standby);
  ASSERT_LT(std::min(robot.owner->value, robot.standby->value), kHomeBrainCount)
      << "both brains of robot " << index << " are outside the home zone";
  if (decision.move_to_standby && brains.contains(*robot.standby)) {
    robot = {robot.standby, std::nullopt};
    placement.set_robot_brains(now, RobotId{index}, robot);
    robot.standby = placement.decide_placement(now, RobotId{index}, {}).new_standby;
  }
}

void ZoneHarness::run_for(Duration duration) {
  for (std::uint32_t step = 0; step < duration / 5ms && !HasFatalFailure(); ++step) {
    now += 5ms;
    if (step % 50 == 0) {
      send_reports();
    }
    if (step % kRobotCount == 0) {
      placement.sample_demand(now, 0);
    }
    sync_robot(step % kRobotCount);
  }
}

int ZoneHarness::count_robots(const std::string& zone) const {
  return static_cast<int>(std::ranges::count_if(robots, [&](const RobotBrains& robot) {
    return robot.owner && brains.contains(*robot.owner) && brains.at(*robot.owner).zone == zone;
  }));
}

double ZoneHarness::get_desired_count(const std::string& zone) const {
  for (const proto::ZoneStatus& status : placement.get_zone_statuses()) {
    if (status.name() == zone) {
      return status.desired_brain_count();
    }
  }
  return -1;
}

}  // namespace fleetbrain
