#include "ledger/state/robot_registry.h"

#include "ledger/state/state_records.h"

namespace fleetbrain {
namespace {

constexpr int kMaxStoredEventCount = 8;

void add_event(proto::RobotRecord& robot, proto::RobotEvent::Kind kind, std::int64_t time_ms) {
  if (robot.events_size() == kMaxStoredEventCount) {
    robot.mutable_events()->DeleteSubrange(0, 1);
  }
  proto::RobotEvent& event = *robot.add_events();
  event.set_time_ms(time_ms);
  event.set_kind(kind);
  *event.mutable_owner() = robot.owner();
}

void clear_leases(proto::RobotRecord& robot) {
  robot.clear_owner();
  robot.clear_standby();
  robot.clear_replaced_standby();
}

// The standby's epoch is allocated last, so that it is the higher.
void allocate_epochs(proto::RobotRecord& robot, const proto::LeaseChange& change,
                     std::uint32_t generation) {
  const auto allocate_epoch = [&](proto::Lease& lease, std::uint32_t brain_id,
                                  std::uint32_t fingerprint) {
    robot.set_last_epoch(kEpochSeries.get_next_number(robot.last_epoch(), generation));
    lease.set_epoch(robot.last_epoch());
    lease.set_brain_id(brain_id);
    lease.set_grant_fingerprint(fingerprint);
  };
  if (change.has_new_owner_id()) {
    clear_leases(robot);
    allocate_epoch(*robot.mutable_owner(), change.new_owner_id(), change.owner_fingerprint());
  }
  if (change.has_new_standby_id()) {
    if (robot.has_standby()) {
      *robot.mutable_replaced_standby() = robot.standby();
    }
    allocate_epoch(*robot.mutable_standby(), change.new_standby_id(), change.standby_fingerprint());
  }
}

// A delayed copy of a session's first request must not take the robot again.
void add_ended_session(proto::RobotRecord& robot, const std::string& session) {
  constexpr int kMaxEndedSessionCount = 4;
  if (session.empty() || std::ranges::count(robot.ended_takeover_sessions(), session) > 0) {
    return;
  }
  robot.add_ended_takeover_sessions(session);
  if (robot.ended_takeover_sessions_size() > kMaxEndedSessionCount) {
    robot.mutable_ended_takeover_sessions()->DeleteSubrange(0, 1);
  }
}

void allocate_takeover_epoch(proto::RobotRecord& robot, std::uint32_t generation) {
  clear_leases(robot);
  robot.set_last_epoch(kEpochSeries.get_next_number(robot.last_epoch(), generation));
  robot.mutable_takeover()->set_epoch(robot.last_epoch());
}

std::uint64_t get_next_boot_count(const proto::RobotRecord& robot, std::uint32_t generation) {
  // After skip_used_boot, the robot's epochs are of a later generation than the site's.
  const std::uint32_t robot_generation =
      std::max(generation, kEpochSeries.get_generation(robot.last_epoch()));
  return std::uint64_t{std::max(robot.boot_count(), get_boot_count_base(robot_generation))} + 1;
}

// Returns the lowest boot count that belongs to a later generation.
std::uint64_t get_reserved_boot_count(std::uint32_t generation, std::int64_t time_ms) {
  return generation < kMaxCountedGeneration
             ? get_boot_count_base(generation + 1)
             : get_next_generation(0, WallTime{std::chrono::milliseconds(time_ms)});
}

}  // namespace

const proto::Lease* find_standby_lease(const proto::RobotRecord& robot, std::uint64_t epoch) {
  for (const proto::Lease* lease : {&robot.standby(), &robot.replaced_standby()}) {
    if (lease->epoch() == epoch && epoch > robot.owner().epoch()) {
      return lease;
    }
  }
  return nullptr;
}

bool is_valid_key(const proto::RobotRecord& robot, std::uint32_t key_generation) {
  return !robot.is_disabled() && key_generation >= robot.min_key_generation();
}

bool has_complete_report(const proto::RobotRecord& robot, std::uint32_t generation) {
  return robot.report().generation() == generation && !robot.report().has_defect();
}

std::uint64_t get_next_permit_number(const proto::RobotRecord& robot) {
  return std::max(robot.last_permit_number(), std::uint64_t{robot.boot_count()} << 32) + 1;
}

bool is_later_boot_count(const proto::RobotRecord& robot, BootCount boot_count,
                         std::uint32_t generation) {
  return boot_count.value > kMaxCountedGeneration &&
         boot_count.value >= get_next_boot_count(robot, generation);
}

bool is_from_later_history(const proto::RobotRecord& robot, BootCount boot_count,
                           std::uint32_t generation, std::int64_t time_ms) {
  // The limit keeps the holder of a stolen key from using up the robot's boot counts.
  const WallTime latest_time{std::chrono::milliseconds(time_ms) + std::chrono::years(1)};
  return is_later_boot_count(robot, boot_count, generation) &&
         boot_count.value < to_unix_seconds(latest_time);
}

RobotRegistry::RobotRegistry(StateStore& store) : store_(store) {
  scan_prefix(
      store_, make_key(KeyPrefix::kRobot), [this](std::string_view key, std::string_view value) {
        const RobotId robot_id{static_cast<std::uint32_t>(get_key_number(key))};
        const auto& robot = modify_robot(robot_id) = parse_state_record<proto::RobotRecord>(value);
        if (robot.min_key_generation() > 0) {
          revocations_[robot_id] = robot.min_key_generation();
          ++revocation_change_count_;
        }
        return true;
      });
}

const proto::RobotRecord& RobotRegistry::get_robot(RobotId robot_id) const {
  const auto entry = index_.find(robot_id.value);
  return entry != index_.end() ? *entry->second : proto::RobotRecord::default_instance();
}

std::vector<KeyRevocation> RobotRegistry::list_key_revocations() const {
  std::vector<KeyRevocation> revocations;
  revocations.reserve(revocations_.size());
  for (const auto& [robot_id, key_generation] : revocations_) {
    revocations.push_back({robot_id, key_generation, get_robot(robot_id).is_disabled()});
  }
  return revocations;
}

bool RobotRegistry::has_every_report(std::uint32_t generation) const {
  return std::ranges::all_of(
      robots_, [&](const auto& entry) { return entry.second.report().generation() == generation; });
}

bool RobotRegistry::boot_robot(const proto::BootOperation& operation, std::uint32_t generation,
                               std::int64_t time_ms) {
  const RobotId robot_id{operation.robot_id()};
  const proto::RobotRecord& current = get_robot(robot_id);
  const std::uint64_t boot_count = get_next_boot_count(current, generation);
  if (!is_valid_key(current, operation.key_generation()) ||
      current.boot_count() != operation.request().expected_boot_count() ||
      current.boot_nonce() == operation.request().nonce() ||
      boot_count == get_reserved_boot_count(generation, time_ms) || boot_count > UINT32_MAX) {
    return false;
  }
  proto::RobotRecord& robot = modify_robot(robot_id);
  // The record's boot can be that of a replayed request, which the robot has never adopted.
  const std::uint32_t adopted_boot_count =
      std::min(robot.boot_count(), operation.request().journal_boot_count());
  if (operation.request().is_taken_over() && !robot.has_takeover() &&
      adopted_boot_count <= get_boot_count_base(generation)) {
    robot.mutable_takeover()->set_start_time_ms(time_ms);
  }
  robot.set_boot_count(static_cast<std::uint32_t>(boot_count));
  robot.set_boot_nonce(operation.request().nonce());
  robot.set_sdk_version(operation.request().sdk_version());
  robot.set_labels(operation.request().labels());
  robot.set_pool(operation.request().pool());
  robot.set_secret_number(operation.secret_number());
  robot.set_boot_key_generation(std::max(robot.boot_key_generation(), operation.key_generation()));
  clear_leases(robot);
  if (robot.has_takeover()) {
    allocate_takeover_epoch(robot, generation);
  } else {
    allocate_epochs(robot, operation.lease_change(), generation);
  }
  add_event(robot, proto::RobotEvent::KIND_BOOTED, time_ms);
  write_robot(robot_id);
  return true;
}

void RobotRegistry::skip_used_boot(RobotId robot_id, BootCount boot_count, std::uint32_t generation,
                                   std::int64_t time_ms) {
  if (is_from_later_history(get_robot(robot_id), boot_count, generation, time_ms)) {
    // No boot count is below the generation that issued it.
    modify_robot(robot_id).set_last_epoch(kEpochSeries.get_base(boot_count.value + 1));
    write_robot(robot_id);
  }
}

void RobotRegistry::change_lease(RobotId robot_id, const proto::LeaseChange& change,
                                 std::uint32_t generation, std::int64_t time_ms) {
  proto::RobotRecord& robot = modify_robot(robot_id);
  if (const proto::Lease* adopted = find_standby_lease(robot, change.adopted_epoch())) {
    *robot.mutable_owner() = *adopted;
    robot.clear_replaced_standby();
    if (robot.standby().epoch() == robot.owner().epoch()) {
      robot.clear_standby();
    }
    add_event(robot, proto::RobotEvent::KIND_STANDBY_ADOPTED, time_ms);
  }
  allocate_epochs(robot, change, generation);
  if (change.has_new_owner_id()) {
    add_event(robot, proto::RobotEvent::KIND_OWNER_GRANTED, time_ms);
  }
  write_robot(robot_id);
}

bool RobotRegistry::set_robot_access(const proto::RobotAccessRequest& request) {
  const RobotId robot_id{request.robot_id()};
  if (request.has_expected_key_generation() &&
      request.expected_key_generation() != get_robot(robot_id).min_key_generation()) {
    return false;
  }
  proto::RobotRecord& robot = modify_robot(robot_id);
  std::uint32_t key_generation = robot.min_key_generation();
  if (request.recorded_key_generation() != 0) {
    // Within one key generation, a robot is first disabled and then enrolled.
    if (std::pair(request.recorded_key_generation(), !request.is_disabled()) <=
        std::pair(key_generation, !robot.is_disabled())) {
      return false;
    }
    key_generation = request.recorded_key_generation();
  } else if (request.is_disabled() && !robot.is_disabled()) {
    key_generation = std::max(key_generation, robot.boot_key_generation()) + 1;
  }
  const bool revokes_key = key_generation != robot.min_key_generation();
  if (revokes_key) {
    robot.set_min_key_generation(key_generation);
    revocations_[robot_id] = key_generation;
    clear_leases(robot);
  }
  if (revokes_key || robot.is_disabled() != request.is_disabled()) {
    ++revocation_change_count_;
    if (robot.is_disabled()) {
      robot.clear_report();  // It may have worked in the history that a restore has erased.
    }
  }
  robot.set_is_disabled(request.is_disabled());
  if (request.has_pool()) {
    robot.set_enrolled_pool(request.pool());
    robot.set_pool(robot.boot_count() == 0 ? request.pool() : robot.pool());
  }
  write_robot(robot_id);
  return revokes_key;
}

void RobotRegistry::add_robot(RobotId robot_id) {
  if (!robots_.contains(robot_id)) {
    modify_robot(robot_id);
    write_robot(robot_id);
  }
}

void RobotRegistry::require_reports(const proto::SiteRecord& site, std::uint32_t next_generation) {
  for (auto& [robot_id, robot] : robots_) {
    if (!site.has_hold()) {
      robot.set_restored_boot_count(robot.boot_count());
    }
    robot.clear_presence();  // The robot may have reported since the restored state.
    // A robot that was disabled already can have started no attempt since.
    if (robot.is_disabled() &&
        (!site.has_hold() || has_complete_report(robot, site.generation()))) {
      robot.clear_report();
      robot.mutable_report()->set_generation(next_generation);
    }
    write_robot(robot_id);
  }
}

void RobotRegistry::allow_erased_ledger_id(RobotId robot_id) {
  modify_robot(robot_id).set_may_have_erased_ledger_id(true);
  write_robot(robot_id);
}

void RobotRegistry::record_report(const proto::RobotOperation& operation) {
  const RobotId robot_id{operation.robot_id()};
  proto::RobotRecord& robot = modify_robot(robot_id);
  if (operation.has_report()) {
    *robot.mutable_report() = operation.report();
  }
  if (!operation.sdk_version().empty()) {
    robot.set_sdk_version(operation.sdk_version());
  }
  if (!operation.labels().empty()) {
    robot.set_labels(operation.labels());
  }
  write_robot(robot_id);
}

void RobotRegistry::record_presence(const proto::PresenceOperation& operation) {
  const RobotId robot_id{operation.robot_id()};
  *modify_robot(robot_id).mutable_presence() = operation.presence();
  write_robot(robot_id);
}

void RobotRegistry::record_release(const proto::ReleaseOperation& operation) {
  const RobotId robot_id{operation.robot_id()};
  proto::RobotRecord& robot = modify_robot(robot_id);
  robot.set_released_quarantine_sequence(
      std::max(robot.released_quarantine_sequence(), operation.quarantine_sequence()));
  robot.set_released_permit_number(get_next_permit_number(robot));
  write_robot(robot_id);
}

void RobotRegistry::set_robot_pause(const proto::RobotPauseRequest& request) {
  const RobotId robot_id{request.robot_id()};
  modify_robot(robot_id).set_is_paused(request.is_paused());
  write_robot(robot_id);
}

void RobotRegistry::start_takeover(const proto::TakeoverRequest& request, std::uint32_t generation,
                                   std::int64_t time_ms) {
  const RobotId robot_id{request.robot_id()};
  proto::RobotRecord& robot = modify_robot(robot_id);
  add_ended_session(robot, robot.takeover().session());
  allocate_takeover_epoch(robot, generation);
  robot.mutable_takeover()->set_session(request.session());
  robot.mutable_takeover()->set_operator_name(request.operator_name());
  robot.mutable_takeover()->set_start_time_ms(time_ms);
  write_robot(robot_id);
}

void RobotRegistry::end_takeover(RobotId robot_id) {
  proto::RobotRecord& robot = modify_robot(robot_id);
  add_ended_session(robot, robot.takeover().session());
  robot.clear_takeover();
  write_robot(robot_id);
}

void RobotRegistry::record_ended_session(RobotId robot_id, const std::string& session) {
  add_ended_session(modify_robot(robot_id), session);
  write_robot(robot_id);
}

void RobotRegistry::count_permit(RobotId robot_id, std::uint64_t acknowledged_pick_count) {
  proto::RobotRecord& robot = modify_robot(robot_id);
  robot.set_acknowledged_pick_count(acknowledged_pick_count);
  robot.set_last_permit_number(get_next_permit_number(robot));
  write_robot(robot_id);
}

void RobotRegistry::count_failed_grasp(RobotId robot_id, std::int64_t time_ms) {
  proto::RobotRecord& robot = modify_robot(robot_id);
  if (robot.consecutive_failure_count() == 0 || time_ms < robot.first_failure_time_ms()) {
    robot.set_first_failure_time_ms(time_ms);
  }
  robot.set_consecutive_failure_count(robot.consecutive_failure_count() + 1);
  write_robot(robot_id);
}

void RobotRegistry::attribute_failed_grasp(RobotId robot_id) {
  const proto::RobotRecord& robot = get_robot(robot_id);
  if (robot.attributed_failure_count() < robot.consecutive_failure_count()) {
    modify_robot(robot_id).set_attributed_failure_count(robot.attributed_failure_count() + 1);
    write_robot(robot_id);
  }
}

void RobotRegistry::clear_failed_grasps(RobotId robot_id) {
  if (get_robot(robot_id).consecutive_failure_count() > 0) {
    proto::RobotRecord& robot = modify_robot(robot_id);
    robot.clear_consecutive_failure_count();
    robot.clear_attributed_failure_count();
    robot.clear_first_failure_time_ms();
    write_robot(robot_id);
  }
}

proto::RobotRecord& RobotRegistry::modify_robot(RobotId robot_id) {
  proto::RobotRecord& robot = robots_[robot_id];
  if (index_.emplace(robot_id.value, &robot).second) {
    new_robot_ids_.push_back(robot_id);
  }
  return robot;
}

void RobotRegistry::write_robot(RobotId robot_id) {
  store_.put_value(make_key(KeyPrefix::kRobot, robot_id.value),
                   get_robot(robot_id).SerializeAsString());
}

}  // namespace fleetbrain
