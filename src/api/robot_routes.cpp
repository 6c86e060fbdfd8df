#include <fmt/core.h>

#include <limits>

#include "api/json_writer.h"
#include "api/request_input.h"
#include "api/robot_names.h"
#include "api/routes.h"
#include "api/task_json.h"
#include "api/timing_json.h"
#include "config/pools.h"
#include "ledger/leader/fleet_monitor.h"
#include "ledger/state/responses.h"
#include "support/common/check.h"

namespace fleetbrain {
namespace {

using enum proto::RobotMode;

constexpr std::uint32_t kDefaultRobotPageSize = 100;
constexpr std::uint32_t kMaxRobotId = std::numeric_limits<std::uint32_t>::max();

// Each is indexed by its enumeration's values.
constexpr std::array<std::string_view, proto::RobotEvent::Kind_ARRAYSIZE> kEventNames = {
    "booted", "owner_granted", "standby_adopted", "mode_changed"};
constexpr std::array<std::string_view, proto::GoLocal::Reason_ARRAYSIZE> kRefusalReasons = {
    "it has no valid input for a request, or its latest chunk was unusable",
    "its brain cannot deliver chunks by their start time",
    "its brain is overloaded and has sent it local",
    "its brain's policy has failed",
    "its brain is draining",
    "its brain rejects its grant",
    "its brain rejects its requests as invalid",
    "its joints differ from the policy's",
    "the policy has no valid chunk for its input",
    "it is quarantined, because its input makes the policy fail"};

constexpr std::array<std::string_view, proto::HelpReason_ARRAYSIZE> kHelpReasonNames = {
    "", "stuck", "policy_request"};

// Indexed by PathFault.
constexpr std::array<std::string_view, proto::PathFault_ARRAYSIZE> kPathFaultReasons = {
    "", "the path to its brain loses requests but no probes: check its MTU and policers",
    "the path to its brain loses chunks but no probes: check its MTU and policers",
    "the path to its brain delivers chunks too late"};

// Why the robot is not under cloud control; empty if it is. `state` is a RobotStatus or a
// RobotEvent.
std::string_view get_local_reason(const auto& state) {
  if (state.path_fault() != proto::PATH_FAULT_NONE) {
    return get_enum_name(kPathFaultReasons, state.path_fault());
  }
  if (state.is_link_fault()) {
    return "its link is congested: the access point lacks airtime for its requests and replies";
  }
  switch (state.mode()) {
    case ROBOT_MODE_CLOUD:
      return "";
    case ROBOT_MODE_STARTING:
      return "it has booted and waits for its first chunk";
    case ROBOT_MODE_NO_REPLY:
      return "it gets no answer from its brain";
    case ROBOT_MODE_REFUSED:
      return get_enum_name(kRefusalReasons, state.go_local_reason());
    case ROBOT_MODE_OFFLINE:
      return "it does not report to the ledger: it is powered off or has lost its link";
    case ROBOT_MODE_TAKEN_OVER:
      return "an operator has taken it over";
    case ROBOT_MODE_DISABLED:
      return "an operator has disabled it";
    default:
      return "it has not reported to the current leader yet";
  }
}

std::string describe_local_reason(const proto::RobotStatus& robot) {
  if (robot.is_pool_unknown() && robot.mode() != ROBOT_MODE_CLOUD) {
    return fmt::format("its pool {} is not in the configuration", robot.pool());
  }
  if (robot.mode() == ROBOT_MODE_STARTING && robot.owner().epoch() == 0 && !robot.pool().empty()) {
    return fmt::format("no brain of its pool {} can serve it", robot.pool());
  }
  if (robot.is_layout_excluded()) {
    return "its tensors differ in name, type or shape from those of its brain's other robots, and "
           "the brain has no time for both; give these robots a pool of their own";
  }
  std::string reason(get_local_reason(robot));
  if (robot.has_quarantine() && robot.go_local_reason() == proto::GoLocal::REASON_QUARANTINED) {
    reason += " (next trial in " +
              std::to_string((robot.quarantine().remaining_ms() + 999) / 1000) +
              " s): " + robot.quarantine().cause();
  }
  return reason;
}

// Epochs are strings, because they exceed 2^53 after enough restores.
void write_lease(JsonWriter& writer, std::string_view key, const proto::Lease& lease) {
  if (lease.epoch() == 0) {
    writer.add_null(key);
    return;
  }
  writer.begin_object(key)
      .add_number("brain", lease.brain_id())
      .add_string("epoch", std::to_string(lease.epoch()))
      .end_object();
}

void write_interface(JsonWriter& writer, const proto::RobotStatus& robot) {
  if (!robot.has_interface()) {
    writer.add_null("interface");
    return;
  }
  writer.begin_object("interface")
      .add_string("name", robot.interface().name())
      .add_boolean("backup", robot.interface().is_backup())
      .add_boolean("metered", robot.interface().is_metered())
      .add_boolean("unprotected", robot.interface().lacks_alternative())
      .end_object();
}

void write_robot_fields(JsonWriter& writer, const proto::RobotStatus& robot) {
  writer.add_number("id", robot.robot_id())
      .add_string("mode", get_enum_name(kRobotModeNames, robot.mode()))
      .add_string_or_null("reason", describe_local_reason(robot))
      .add_string("access_point", robot.access_point())
      .add_boolean("simulated", robot.is_simulated())
      .add_string_or_null("sdk_version", robot.sdk_version())
      .add_string("pool", format_pool_name(robot.pool()))
      .add_string("enrolled_pool", format_pool_name(robot.enrolled_pool()))
      .add_string_or_null("model_version", robot.model_version())
      .add_number("boot_count", robot.boot_count())
      .add_number("key_generation", robot.key_generation())
      .add_number("secret_number", robot.secret_number());
  write_labels(writer, robot.labels());
  write_interface(writer, robot);
  write_lease(writer, "owner", robot.owner());
  write_lease(writer, "standby", robot.standby());
  writer.add_string_or_null("task_id", robot.task_id())
      .add_string_or_null("doubt_task_id", robot.doubt_task_id())
      .add_number("failed_grasps", robot.consecutive_failure_count())
      .add_boolean("suspended", robot.is_suspended())
      .add_boolean("paused", robot.is_paused())
      .add_string_or_null("help_reason", get_enum_name(kHelpReasonNames, robot.help_reason()))
      .add_number_or_null("trial_task_in_ms", robot.has_trial_delay_ms(), robot.trial_delay_ms())
      .add_boolean("quarantined", robot.has_quarantine())
      .add_string_or_null("quarantine_cause", robot.quarantine().cause())
      .add_number_or_null("quarantine_ends_in_ms", robot.has_quarantine(),
                          robot.quarantine().remaining_ms())
      .add_number_or_null("sync_age_ms", robot.has_sync_age_ms(), robot.sync_age_ms())
      .add_number_or_null("turnaround_ms", robot.turnaround_us() > 0, robot.turnaround_us() / 1e3);
  robot.offline_since_ms() != 0 ? writer.add_time("offline_since", robot.offline_since_ms())
                                : writer.add_null("offline_since");
  if (robot.has_takeover()) {
    writer.begin_object("takeover")
        .add_string_or_null("operator", robot.takeover().operator_name())
        .add_time("started_at", robot.takeover().start_time_ms())
        .end_object();
  } else {
    writer.add_null("takeover");
  }
  write_timings(writer, "timings", robot.has_recent_timings(), robot.recent_timings());
}

void write_event(JsonWriter& writer, const proto::RobotEvent& event) {
  const bool has_mode = event.kind() == proto::RobotEvent::KIND_MODE_CHANGED;
  writer.begin_object()
      .add_time("time", event.time_ms())
      .add_boolean("start_unknown", event.is_start_unknown())
      .add_string("event", get_enum_name(kEventNames, event.kind()))
      .add_string_or_null("mode", has_mode ? get_enum_name(kRobotModeNames, event.mode()) : "")
      .add_string_or_null("reason", has_mode ? get_local_reason(event) : "");
  write_lease(writer, "owner", event.owner());
  writer.end_object();
}

HttpResponse render_robot_page(const proto::LedgerResponse& response) {
  const proto::RobotPage& page = response.robot_page();
  JsonWriter writer;
  writer.begin_object().begin_array("robots");
  for (const proto::RobotStatus& robot : page.robots()) {
    write_robot_fields(writer.begin_object(), robot);
    writer.end_object();
  }
  writer.end_array().add_number_or_null("next", page.has_next_robot_id(), page.next_robot_id());
  return make_json_response(200, writer.end_object().finish_text());
}

Result<> parse_mode_filter(std::string_view text, proto::ListRobotsRequest& list) {
  std::vector<std::string_view> filters(kRobotModeNames.begin(), kRobotModeNames.end());
  filters.insert(filters.end(), {"local", "quarantined", "suspended", "paused", "needs_help"});
  const Result<std::size_t> index = parse_keyword("mode", text, filters);
  RETURN_IF_ERROR(index);
  if (*index < kRobotModeNames.size()) {
    list.add_modes(static_cast<proto::RobotMode>(*index));
  } else if (filters[*index] == "quarantined") {
    list.set_requires_quarantine(true);
  } else if (filters[*index] == "suspended") {
    list.set_requires_suspension(true);
  } else if (filters[*index] == "paused") {
    list.set_requires_pause(true);
  } else if (filters[*index] == "needs_help") {
    list.set_requires_help_reason(true);
  } else {
    list.mutable_modes()->Add(kLocalModes.begin(), kLocalModes.end());
  }
  return {};
}

Result<> list_robots(ApiHandler& api, const RouteRequest& request, HttpCallback callback) {
  proto::LedgerRequest call = make_site_request(request);
  proto::ListRobotsRequest& list = *call.mutable_list_robots();
  const auto limit = read_integer_parameter(request, "limit", 1, FleetMonitor::kMaxPageSize);
  RETURN_IF_ERROR(limit);
  list.set_limit(limit->value_or(kDefaultRobotPageSize));
  const auto after = read_integer_parameter(request, "after", 0, kMaxRobotId);
  RETURN_IF_ERROR(after);
  if (*after) {
    list.set_after_robot_id(**after);
  }
  if (const auto mode = find_parameter(request, "mode")) {
    RETURN_IF_ERROR(parse_mode_filter(*mode, list));
  }
  if (const auto access_point = find_parameter(request, "access_point")) {
    list.set_access_point(std::string(*access_point));
  }
  api.call_ledger(request.now, call, std::move(callback), render_robot_page);
  return {};
}

// ModifyBody selects the request.
template <proto::RobotReference* (proto::LedgerRequest::*ModifyBody)()>
Result<> call_with_robot(ApiHandler& api, const RouteRequest& request, HttpCallback callback) {
  const auto robot_id = read_integer_parameter(request, "robot", 0, kMaxRobotId);
  RETURN_IF_ERROR(robot_id);
  proto::LedgerRequest call = make_site_request(request);
  (call.*ModifyBody)()->set_robot_id(**robot_id);
  api.call_ledger(request.now, std::move(call), std::move(callback), render_robot);
  return {};
}

template <bool IsPaused>
Result<> set_robot_pause(ApiHandler& api, const RouteRequest& request, HttpCallback callback) {
  const auto robot_id = read_integer_parameter(request, "robot", 0, kMaxRobotId);
  RETURN_IF_ERROR(robot_id);
  proto::LedgerRequest call = make_site_request(request);
  call.mutable_set_robot_pause()->set_robot_id(**robot_id);
  call.mutable_set_robot_pause()->set_is_paused(IsPaused);
  api.call_ledger(request.now, std::move(call), std::move(callback), render_robot);
  return {};
}

// Returns the expected key generation, and sets the pool of `access` if the body has one.
Result<std::optional<std::int64_t>> read_access_body(const ClusterConfig& config,
                                                     const RouteRequest& request,
                                                     proto::RobotAccessRequest& access) {
  if (request.http.body.empty()) {
    return std::optional<std::int64_t>();
  }
  const Result<nlohmann::json> body = parse_json_body(request.http.body);
  RETURN_IF_ERROR(body);
  RETURN_IF_ERROR(access.is_disabled() ? check_fields(*body, {}, {"key_generation"})
                                       : check_fields(*body, {}, {"key_generation", "pool"}));
  if (const auto field = body->find("pool"); field != body->end() && !field->is_null()) {
    const Result<std::string> pool = field->is_string()
                                         ? resolve_pool_name(config, field->get<std::string>())
                                         : Error{"pool must be a string"};
    RETURN_IF_ERROR(pool);
    access.set_pool(*pool);
  }
  return read_integer_field(*body, {}, "key_generation", 0,
                            std::numeric_limits<std::uint32_t>::max());
}

// Reads the key generation, then writes with a compare-and-swap on it. The comparison fails only if
// the robot has been disabled since the read, and the request then gets 409.
template <bool IsDisabled>
Result<> set_robot_access(ApiHandler& api, const RouteRequest& request, HttpCallback callback) {
  const auto robot_id = read_integer_parameter(request, "robot", 0, kMaxRobotId);
  RETURN_IF_ERROR(robot_id);
  proto::LedgerRequest read = make_site_request(request);
  read.mutable_get_robot()->set_robot_id(**robot_id);
  proto::LedgerRequest write = make_site_request(request);
  write.mutable_set_robot_access()->set_robot_id(**robot_id);
  write.mutable_set_robot_access()->set_is_disabled(IsDisabled);
  const auto expected_generation =
      read_access_body(api.get_config(), request, *write.mutable_set_robot_access());
  RETURN_IF_ERROR(expected_generation);
  api.get_ledger().submit_request(
      request.now, std::move(read), kLedgerTimeout,
      [&api, expected_generation = *expected_generation, write = std::move(write),
       callback = std::move(callback)](BrainTime now,
                                       const proto::LedgerResponse& current) mutable {
        if (!is_ok(current) && current.status() != proto::LedgerResponse::STATUS_NOT_FOUND) {
          return callback(now, make_problem_response(current));
        }
        // Enrolling keeps the generation, so a duplicate of this write would still match after it.
        // Only an outdated `expected_generation` or a recorded write_id suppresses another attempt.
        const std::uint32_t generation = current.robot().key_generation();
        const bool is_redundant = IsDisabled && current.robot().mode() == ROBOT_MODE_DISABLED;
        if (is_redundant &&
            (write.write_id().empty() || expected_generation.value_or(generation) < generation)) {
          return callback(now, render_robot(current));
        }
        if (!is_redundant && expected_generation && *expected_generation != generation) {
          const std::string detail =
              fmt::format("key_generation={} differs from the robot's key_generation={}",
                          *expected_generation, generation);
          return callback(now, make_problem_response(409, detail));
        }
        write.mutable_set_robot_access()->set_expected_key_generation(generation);
        api.call_ledger(now, std::move(write), std::move(callback), render_robot);
      });
  return {};
}

}  // namespace

HttpResponse render_robot(const proto::LedgerResponse& response) {
  JsonWriter writer;
  write_robot_fields(writer.begin_object(), response.robot());
  writer.begin_array("timeline");
  for (const proto::RobotEvent& event : response.robot().events()) {
    write_event(writer, event);
  }
  return make_json_response(200, writer.end_array().end_object().finish_text());
}

void add_robot_routes(ApiHandler& api) {
  const std::string robots = "/v1/sites/{site}/robots";
  api.add_route({"GET",
                 robots,
                 ApiRole::kRead,
                 {"mode", "access_point", "after", "limit"},
                 bind_api(api, list_robots)});
  api.add_route({"GET",
                 robots + "/{robot}",
                 ApiRole::kRead,
                 {},
                 bind_api(api, call_with_robot<&proto::LedgerRequest::mutable_get_robot>)});
  api.add_route(
      {"POST", robots + "/{robot}/release", ApiRole::kAdmin,
       /*query_names=*/{},
       record_after_success(
           api, bind_api(api, call_with_robot<&proto::LedgerRequest::mutable_release_robot>)),
       "robot.release"});
  api.add_route({"POST", robots + "/{robot}/pause", ApiRole::kAdmin,
                 /*query_names=*/{}, bind_api(api, set_robot_pause<true>), "robot.pause"});
  api.add_route({"POST", robots + "/{robot}/resume", ApiRole::kAdmin,
                 /*query_names=*/{}, bind_api(api, set_robot_pause<false>), "robot.resume"});
  api.add_route({"POST", robots + "/{robot}/enroll", ApiRole::kAdmin,
                 /*query_names=*/{}, bind_api(api, set_robot_access<false>), "robot.enroll"});
  api.add_route({"POST", robots + "/{robot}/disable", ApiRole::kAdmin,
                 /*query_names=*/{}, bind_api(api, set_robot_access<true>), "robot.disable"});
}

}  // namespace fleetbrain
