#include "ledger/leader/fleet_monitor.h"

#include <algorithm>

#include "ledger/state/assignment_hold.h"
#include "ledger/state/responses.h"
#include "ledger/state/retry_policy.h"
#include "ledger/state/state_records.h"
#include "protocol/boot_nonce.h"

namespace fleetbrain {
namespace {

using enum proto::RobotMode;

// Three sync periods.
constexpr Duration kOfflineTimeout = 3s;
constexpr std::size_t kMaxAccessPointBytes = 64;
constexpr std::size_t kMaxModeChangeCount = 16;
// Each permit rewrites the robot's record, so the record stays small.
constexpr std::ptrdiff_t kRecordedModeChangeCount = 4;
// Of one sample. It bounds the ledger writes that the outage of a whole site causes.
constexpr int kMaxPresenceOperationCount = 200;
// A filtered page ends early after this many robots.
constexpr std::size_t kMaxScannedRobotCount = 2000;

proto::RobotMode get_reported_mode(const proto::SyncRequest& sync) {
  switch (sync.control_state()) {
    case proto::SyncRequest::CONTROL_STATE_CLOUD:
      return ROBOT_MODE_CLOUD;
    case proto::SyncRequest::CONTROL_STATE_STARTING:
      return ROBOT_MODE_STARTING;
    case proto::SyncRequest::CONTROL_STATE_NO_REPLY:
      return ROBOT_MODE_NO_REPLY;
    case proto::SyncRequest::CONTROL_STATE_REFUSED:
      return ROBOT_MODE_REFUSED;
    case proto::SyncRequest::CONTROL_STATE_TAKEN_OVER:
      return ROBOT_MODE_TAKEN_OVER;
    default:
      return ROBOT_MODE_UNKNOWN;
  }
}

// A network loses replies, delays requests beyond their deadline, or stops the robot from sending.
// Every other refusal is the brain's own decision.
bool may_be_network_fault(proto::RobotMode mode, proto::GoLocal::Reason reason) {
  return (mode == ROBOT_MODE_STARTING || mode == ROBOT_MODE_NO_REPLY ||
          mode == ROBOT_MODE_REFUSED) &&
         (reason == proto::GoLocal::REASON_UNSPECIFIED ||
          reason == proto::GoLocal::REASON_DEADLINE);
}

bool is_link_fault(proto::RobotMode mode, proto::GoLocal::Reason reason,
                   const std::optional<proto::LinkReport>& link) {
  return link && link->degradation() != proto::LINK_DEGRADATION_NONE &&
         may_be_network_fault(mode, reason);
}

proto::PathFault get_path_fault(proto::RobotMode mode, proto::GoLocal::Reason reason,
                                const std::optional<proto::LinkReport>& link) {
  return link && may_be_network_fault(mode, reason) ? link->path_fault() : proto::PATH_FAULT_NONE;
}

// Reorders `values`.
std::uint32_t compute_percentile(std::vector<std::uint32_t>& values, std::size_t percent) {
  if (values.empty()) {
    return 0;
  }
  const std::size_t index = values.size() * percent / 100;
  std::ranges::nth_element(values, values.begin() + static_cast<std::ptrdiff_t>(index));
  return values[index];
}

std::uint64_t get_increase(std::uint64_t previous, std::uint64_t current) {
  return current - std::min(previous, current);
}

bool has_booted_since(const proto::RobotRecord& robot, std::int64_t time_ms) {
  return std::ranges::any_of(robot.events(), [&](const proto::RobotEvent& event) {
    return event.kind() == proto::RobotEvent::KIND_BOOTED && event.time_ms() >= time_ms;
  });
}

RobotId get_robot_id(RobotId robot_id) { return robot_id; }
RobotId get_robot_id(const std::pair<const RobotId, proto::RobotRecord>& entry) {
  return entry.first;
}

// Calls add_match(robot_id, page) for the candidates after the request's position, in order.
proto::RobotPage fill_page(const auto& candidates, const proto::ListRobotsRequest& request,
                           const auto& add_match) {
  const auto limit = static_cast<int>(std::clamp(request.limit(), 1U, FleetMonitor::kMaxPageSize));
  auto entry = request.has_after_robot_id()
                   ? candidates.upper_bound(RobotId{request.after_robot_id()})
                   : candidates.begin();
  proto::RobotPage page;
  for (std::size_t scanned_count = 0; entry != candidates.end(); ++entry, ++scanned_count) {
    if (page.robots_size() == limit || scanned_count == kMaxScannedRobotCount) {
      page.set_next_robot_id(get_robot_id(*std::prev(entry)).value);
      break;
    }
    add_match(get_robot_id(*entry), page);
  }
  return page;
}

}  // namespace

FleetMonitor::FleetMonitor(LeaderContext& context, const QuarantineList& quarantines,
                           const TaskDispatcher& dispatcher)
    : context_(context),
      quarantines_(quarantines),
      dispatcher_(dispatcher),
      start_wall_time_ms_(to_unix_milliseconds(context.host.get_wall_time())) {}

void FleetMonitor::record_sync(BrainTime now, RobotId robot_id, const proto::SyncRequest& sync) {
  RobotView& view = modify_view(robot_id);
  const BootCount boot_count = get_boot_count(PlanSequence{sync.sync_id()});
  // Fallback ticks between power-on and the first chunk are expected, and are not counted.
  // Neither are the ticks of an offline period, which do not belong to this sample's interval.
  if (std::exchange(view.boot_count, boot_count) == boot_count && view.has_run_chunk &&
      view.sync_time && now - *view.sync_time < kOfflineTimeout &&
      view.mode != ROBOT_MODE_TAKEN_OVER) {
    next_sample_.set_tick_count(next_sample_.tick_count() +
                                get_increase(view.tick_count, sync.tick_count()));
    next_sample_.set_fallback_tick_count(
        next_sample_.fallback_tick_count() +
        get_increase(view.fallback_tick_count, sync.fallback_tick_count()));
  }
  view.sync_time = now;
  view.sync_wall_time_ms = to_unix_milliseconds(context_.host.get_wall_time());
  view.has_run_chunk = sync.adopted_epoch() != 0;
  view.tick_count = sync.tick_count();
  view.fallback_tick_count = sync.fallback_tick_count();
  view.turnaround_us = sync.turnaround_us();
  timings_.record_sync(now, robot_id, sync);
  view.access_point.assign(sync.access_point(), 0, kMaxAccessPointBytes);
  view.link = sync.has_link() ? std::optional(sync.link()) : std::nullopt;
  if (sync.link().interface().name().size() > kMaxAccessPointBytes) {
    view.link->mutable_interface()->mutable_name()->resize(kMaxAccessPointBytes);
  }
  const proto::RobotMode mode = get_reported_mode(sync);
  context_.availability.update_robot(robot_id, mode);
  set_mode(robot_id, view, mode,
           mode == ROBOT_MODE_REFUSED ? sync.go_local_reason() : proto::GoLocal::Reason{});
}

void FleetMonitor::refresh_robot(BrainTime now, RobotId robot_id) {
  refresh_view(now, robot_id, context_.state.get_robots().get_robot(robot_id));
}

void FleetMonitor::sample_fleet(BrainTime now) {
  quarantined_robot_count_ = 0;
  site_counts_ = {};
  pool_counts_.clear();
  suspended_robot_count_ = 0;
  paused_robot_count_ = help_robot_count_ = 0;
  access_points_.clear();
  std::vector<std::uint32_t> turnarounds;
  auto entry = access_points_.end();
  int presence_operation_count = 0;
  for (const auto& [robot_id, robot] : context_.state.get_robots().get_robots()) {
    RobotView& view = refresh_view(now, robot_id, robot);
    if (presence_operation_count < kMaxPresenceOperationCount && record_presence(robot_id, view)) {
      ++presence_operation_count;
    }
    const proto::RobotMode mode = view.mode;
    if (entry == access_points_.end() || entry->first != view.access_point) {
      entry = access_points_.try_emplace(view.access_point).first;
    }
    ++entry->second.robot_counts[mode];
    if (view.link && mode != ROBOT_MODE_OFFLINE && mode != ROBOT_MODE_DISABLED) {
      entry->second.link.add_report(*view.link);
    }
    quarantined_robot_count_ += quarantines_.is_quarantined(now, robot_id) ? 1 : 0;
    ++site_counts_[mode];
    ++pool_counts_[robot.pool()][mode];
    suspended_robot_count_ += is_suspended(robot) ? 1 : 0;
    paused_robot_count_ += robot.is_paused() && !robot.is_disabled() ? 1 : 0;
    help_robot_count_ += get_help_reason(robot_id) != proto::HELP_REASON_NONE ? 1 : 0;
    if (mode == ROBOT_MODE_CLOUD) {
      turnarounds.push_back(view.turnaround_us);
    }
  }
  proto::FleetSample& sample = samples_.emplace_back(std::exchange(next_sample_, {}));
  sample.set_time_ms(to_unix_milliseconds(context_.host.get_wall_time()));
  sample.set_cloud_robot_count(site_counts_[ROBOT_MODE_CLOUD]);
  for (const proto::RobotMode mode : kLocalModes) {
    sample.set_local_robot_count(sample.local_robot_count() + site_counts_[mode]);
  }
  sample.set_turnaround_p50_us(compute_percentile(turnarounds, 50));
  sample.set_turnaround_p99_us(compute_percentile(turnarounds, 99));
  *sample.mutable_capacity() = timings_.sample_capacity(now);
  sample.set_queued_task_count(context_.state.get_tasks().get_task_count(proto::TASK_STATE_QUEUED));
  context_.placement.sample_demand(now, context_.state);
  sample.set_pick_count(context_.state.get_history().get_record().pick_count());
  if (samples_.size() > kMaxSampleCount) {
    samples_.pop_front();
  }
}

proto::SiteStatus FleetMonitor::get_site_status(BrainTime now, std::size_t sample_count) const {
  const proto::SiteRecord& record = context_.state.get_history().get_record();
  proto::SiteStatus status;
  status.set_generation(record.generation());
  for (int state = 0; is_open(static_cast<proto::TaskState>(state)); ++state) {
    status.add_task_counts(
        context_.state.get_tasks().get_task_count(static_cast<proto::TaskState>(state)));
  }
  status.add_task_counts(record.pick_count());
  status.add_task_counts(record.failed_count());
  status.add_task_counts(record.cancelled_count());
  status.set_alarm_count(record.alarm_count());
  status.set_last_backup_time_ms(record.last_backup_time_ms());
  if (sample_count > 0) {
    context_.state.get_history().count_hourly_picks(
        to_unix_milliseconds(context_.host.get_wall_time()), status);
  }
  status.set_retrying_task_count(context_.state.get_tasks().get_retry_queue().size());
  status.set_quarantined_robot_count(quarantined_robot_count_);
  status.set_suspended_robot_count(suspended_robot_count_);
  status.set_paused_robot_count(paused_robot_count_);
  status.set_help_robot_count(help_robot_count_);
  context_.availability.annotate_status(now, status);
  timings_.describe_pick_cycles(status);
  describe_hold(context_.state.get_history(), context_.state.get_robots(), status);
  status.mutable_robot_counts()->Add(site_counts_.begin(), site_counts_.end());
  for (const auto& [name, view] : access_points_) {
    proto::AccessPointStatus& access_point = *status.add_access_points();
    access_point.set_name(name);
    access_point.mutable_robot_counts()->Add(view.robot_counts.begin(), view.robot_counts.end());
    if (const auto link = view.link.get_status()) {
      *access_point.mutable_link() = *link;
    }
  }
  for (BrainLoad& load : context_.placement.get_brain_loads(now)) {
    proto::BrainSummary& brain = *status.add_brains();
    *brain.mutable_report() = std::move(load.report);
    brain.set_is_lost(load.is_lost);
    brain.set_zone(context_.placement.find_brain(BrainId{brain.report().brain_id()})->zone);
  }
  for (proto::ZoneStatus& zone : context_.placement.get_zone_statuses()) {
    *status.add_zones() = std::move(zone);
  }
  for (const std::string& name : context_.config->list_pool_names()) {
    proto::PoolStatus& pool = *status.add_pools();
    pool.set_name(name);
    pool.set_queued_task_count(context_.state.get_tasks().get_pool_task_count(name));
    const ModeCounts counts = pool_counts_.contains(name) ? pool_counts_.at(name) : ModeCounts{};
    pool.mutable_robot_counts()->Add(counts.begin(), counts.end());
  }
  status.mutable_history()->Add(
      samples_.end() - static_cast<std::ptrdiff_t>(std::min(sample_count, samples_.size())),
      samples_.end());
  return status;
}

void FleetMonitor::describe_timings(BrainTime now, proto::SiteStatus& status) const {
  timings_.describe_site(now, status);
  for (proto::RobotStatus& robot : *status.mutable_slowest_robots()) {
    const RobotId robot_id{robot.robot_id()};
    robot = describe_robot(now, robot_id, context_.state.get_robots().get_robot(robot_id));
  }
}

proto::LedgerResponse FleetMonitor::get_robot_status(BrainTime now, RobotId robot_id) const {
  const auto& robots = context_.state.get_robots().get_robots();
  const auto entry = robots.find(robot_id);
  if (entry == robots.end()) {
    return make_robot_not_found_response(robot_id);
  }
  proto::LedgerResponse response;
  proto::RobotStatus& status = *response.mutable_robot() =
      describe_robot(now, robot_id, entry->second);
  *status.mutable_events() = entry->second.events();
  const std::vector<proto::RobotEvent>& mode_changes = get_view(robot_id).mode_changes;
  status.mutable_events()->Add(mode_changes.begin(), mode_changes.end());
  std::stable_sort(
      status.mutable_events()->begin(), status.mutable_events()->end(),
      [](const auto& left, const auto& right) { return left.time_ms() < right.time_ms(); });
  return response;
}

proto::RobotPage FleetMonitor::list_robots(BrainTime now,
                                           const proto::ListRobotsRequest& request) const {
  const RobotRegistry& robots = context_.state.get_robots();
  const auto add_match = [&](RobotId robot_id, proto::RobotPage& page) {
    const proto::RobotRecord& robot = robots.get_robot(robot_id);
    const RobotView& view = get_view(robot_id);
    const int mode = get_mode(now, robot, view);
    if ((request.modes().empty() || std::ranges::count(request.modes(), mode) > 0) &&
        (!request.has_access_point() || request.access_point() == view.access_point) &&
        (!request.requires_quarantine() || quarantines_.is_quarantined(now, robot_id)) &&
        (!request.requires_pause() || robot.is_paused()) &&
        (!request.requires_help_reason() || get_help_reason(robot_id) != proto::HELP_REASON_NONE) &&
        (!request.requires_suspension() || is_suspended(robot))) {
      *page.add_robots() = describe_robot(now, robot_id, robot);
    }
  };
  const bool includes_cloud =
      request.modes().empty() || std::ranges::count(request.modes(), int{ROBOT_MODE_CLOUD}) > 0;
  return includes_cloud ? fill_page(robots.get_robots(), request, add_match)
                        : fill_page(exceptional_robot_ids_, request, add_match);
}

FleetMonitor::RobotView& FleetMonitor::modify_view(RobotId robot_id) {
  const auto [entry, is_new] = views_.try_emplace(robot_id);
  RobotView& view = entry->second;
  if (is_new) {
    exceptional_robot_ids_.insert(robot_id);
    const proto::RobotPresence& presence =
        context_.state.get_robots().get_robot(robot_id).presence();
    view.mode = presence.offline_since_ms() != 0 ? ROBOT_MODE_OFFLINE : ROBOT_MODE_UNKNOWN;
    view.sync_wall_time_ms = view.recorded_offline_since_ms = presence.offline_since_ms();
    view.access_point = presence.access_point();
    view.mode_changes.assign(presence.mode_changes().begin(), presence.mode_changes().end());
  }
  return view;
}

FleetMonitor::RobotView& FleetMonitor::refresh_view(BrainTime now, RobotId robot_id,
                                                    const proto::RobotRecord& robot) {
  RobotView& view = modify_view(robot_id);
  if (const proto::RobotMode mode = get_mode(now, robot, view); mode != view.mode) {
    set_mode(robot_id, view, mode, {});
  }
  context_.availability.update_robot(robot_id, view.mode);
  return view;
}

void FleetMonitor::set_mode(RobotId robot_id, RobotView& view, proto::RobotMode mode,
                            proto::GoLocal::Reason reason) {
  const bool has_link_fault = is_link_fault(mode, reason, view.link);
  const proto::PathFault path_fault = get_path_fault(mode, reason, view.link);
  if (view.mode == mode && view.reason == reason && view.is_link_fault == has_link_fault &&
      view.path_fault == path_fault) {
    return;
  }
  const proto::RobotRecord& robot = context_.state.get_robots().get_robot(robot_id);
  const bool is_start_unknown = view.mode == ROBOT_MODE_UNKNOWN && robot.boot_count() != 0 &&
                                !has_booted_since(robot, start_wall_time_ms_);
  view.mode = mode;
  view.reason = reason;
  view.is_link_fault = has_link_fault;
  view.path_fault = path_fault;
  if (mode == ROBOT_MODE_CLOUD) {
    exceptional_robot_ids_.erase(robot_id);
  } else {
    exceptional_robot_ids_.insert(robot_id);
  }
  if (view.mode_changes.size() == kMaxModeChangeCount) {
    view.mode_changes.erase(view.mode_changes.begin());
  }
  proto::RobotEvent& event = view.mode_changes.emplace_back();
  event.set_time_ms(to_unix_milliseconds(context_.host.get_wall_time()));
  event.set_kind(proto::RobotEvent::KIND_MODE_CHANGED);
  *event.mutable_owner() = robot.owner();
  event.set_mode(mode);
  event.set_go_local_reason(reason);
  event.set_is_link_fault(has_link_fault);
  event.set_path_fault(path_fault);
  event.set_is_start_unknown(is_start_unknown);
}

bool FleetMonitor::record_presence(RobotId robot_id, RobotView& view) {
  const std::int64_t offline_since_ms =
      view.mode == ROBOT_MODE_OFFLINE ? view.sync_wall_time_ms : 0;
  if (offline_since_ms == view.recorded_offline_since_ms || context_.commands.is_full()) {
    return false;
  }
  view.recorded_offline_since_ms = offline_since_ms;
  proto::Operation operation;
  operation.mutable_record_presence()->set_robot_id(robot_id.value);
  proto::RobotPresence& presence = *operation.mutable_record_presence()->mutable_presence();
  if (offline_since_ms != 0) {
    presence.set_offline_since_ms(offline_since_ms);
    presence.set_access_point(view.access_point);
  }
  presence.mutable_mode_changes()->Add(
      view.mode_changes.end() - std::min(std::ssize(view.mode_changes), kRecordedModeChangeCount),
      view.mode_changes.end());
  context_.commands.submit_operation(operation, [](BrainTime, const proto::LedgerResponse&) {});
  return true;
}

const FleetMonitor::RobotView& FleetMonitor::get_view(RobotId robot_id) const {
  static const RobotView empty_view;
  const auto entry = views_.find(robot_id);
  return entry != views_.end() ? entry->second : empty_view;
}

proto::HelpReason FleetMonitor::get_help_reason(RobotId robot_id) const {
  const proto::Task* task = context_.state.get_tasks().find_robot_task(robot_id);
  return task != nullptr ? task->help_reason() : proto::HELP_REASON_NONE;
}

proto::RobotMode FleetMonitor::get_mode(BrainTime now, const proto::RobotRecord& robot,
                                        const RobotView& view) const {
  if (robot.is_disabled()) {
    return ROBOT_MODE_DISABLED;
  }
  if (view.mode == ROBOT_MODE_DISABLED ||
      now - view.sync_time.value_or(context_.start_time) >= kOfflineTimeout) {
    return robot.boot_count() == 0 ? ROBOT_MODE_UNKNOWN : ROBOT_MODE_OFFLINE;
  }
  return view.mode;
}

proto::RobotStatus FleetMonitor::describe_robot(BrainTime now, RobotId robot_id,
                                                const proto::RobotRecord& robot) const {
  const RobotView& view = get_view(robot_id);
  proto::RobotStatus status;
  status.set_robot_id(robot_id.value);
  status.set_mode(get_mode(now, robot, view));
  status.set_go_local_reason(view.reason);
  status.set_access_point(view.access_point);
  status.set_is_simulated(is_simulated_nonce(robot.boot_nonce()));
  status.set_boot_count(robot.boot_count());
  status.set_key_generation(robot.min_key_generation());
  status.set_secret_number(robot.secret_number());
  *status.mutable_owner() = robot.owner();
  *status.mutable_standby() = robot.standby();
  status.set_turnaround_us(view.turnaround_us);
  status.set_consecutive_failure_count(robot.consecutive_failure_count());
  status.set_is_suspended(is_suspended(robot));
  status.set_is_paused(robot.is_paused());
  if (robot.has_takeover()) {
    (*status.mutable_takeover() = robot.takeover()).clear_session();
  }
  status.set_help_reason(get_help_reason(robot_id));
  if (const auto trial_time = dispatcher_.find_trial_time(robot_id);
      trial_time && is_suspended(robot)) {
    status.set_trial_delay_ms(static_cast<std::uint32_t>((std::max(*trial_time, now) - now) / 1ms));
  }
  quarantines_.describe_quarantine(now, status);
  timings_.describe_timings(now, status);
  status.set_is_link_fault(is_link_fault(status.mode(), view.reason, view.link));
  status.set_path_fault(get_path_fault(status.mode(), view.reason, view.link));
  if (view.link && view.link->has_interface() && status.mode() != ROBOT_MODE_OFFLINE) {
    *status.mutable_interface() = view.link->interface();
  }
  status.set_sdk_version(robot.sdk_version());
  status.set_labels(robot.labels());
  status.set_pool(robot.pool());
  status.set_enrolled_pool(robot.has_enrolled_pool() ? robot.enrolled_pool() : robot.pool());
  status.set_is_pool_unknown(!context_.config->has_pool(robot.pool()));
  if (const BrainView* owner = context_.placement.find_owner(now, robot_id);
      owner != nullptr && owner->report) {
    status.set_is_layout_excluded(is_layout_excluded(now, *owner, robot_id));
    status.set_model_version(owner->report->model_version());
  }
  if (const proto::Task* task = context_.state.get_tasks().find_robot_task(robot_id)) {
    status.set_task_id(task->id());
  }
  status.set_doubt_task_id(context_.state.get_tasks().find_doubt_task_id(robot_id));
  if (status.mode() == ROBOT_MODE_OFFLINE) {
    status.set_offline_since_ms(view.sync_wall_time_ms);
  }
  if (view.sync_time) {
    status.set_sync_age_ms((now - *view.sync_time) / 1ms);
  }
  return status;
}

}  // namespace fleetbrain
