#include <algorithm>
#include <map>

#include "api/json_writer.h"
#include "api/model_json.h"
#include "api/request_input.h"
#include "api/robot_names.h"
#include "api/routes.h"
#include "api/task_json.h"
#include "api/timing_json.h"
#include "ledger/leader/fleet_monitor.h"
#include "ledger/state/responses.h"
#include "support/common/check.h"

namespace fleetbrain {
namespace {

void write_counts(JsonWriter& writer, std::string_view key, std::span<const std::string_view> names,
                  const auto& counts) {
  writer.begin_object(key);
  for (int index = 0; index < std::ssize(names); ++index) {
    writer.add_number(names[index], index < counts.size() ? counts[index] : 0);
  }
  writer.end_object();
}

std::string_view get_brain_state(const proto::BrainSummary& brain) {
  if (brain.is_lost()) {
    return "lost";
  }
  if (brain.report().is_draining()) {
    return "draining";
  }
  return brain.report().can_serve() ? "serving" : "not_ready";
}

std::uint32_t count_idle_robots(const proto::LoadReport& report) {
  return report.robot_count() - report.shed_robot_count() - report.active_robot_count();
}

void write_brain(JsonWriter& writer, const proto::BrainSummary& brain) {
  const proto::LoadReport& report = brain.report();
  writer.begin_object()
      .add_number("id", report.brain_id())
      .add_string("state", get_brain_state(brain))
      .add_string("zone", brain.zone())
      .add_string("pool", format_pool_name(report.pool()))
      .add_string_or_null("model_version", report.model_version())
      .add_boolean("joined", report.has_announcement())
      .add_number("robots", report.robot_count())
      .add_number("site_robots", report.site_robot_count())
      .add_number("active_robots", report.active_robot_count())
      .add_number("idle_robots", count_idle_robots(report))
      .add_number("held_robots", report.held_robot_count())
      .add_number("shed_robots", report.shed_robot_count())
      .add_number("demand_hz", report.demand_hz())
      .add_number("capacity_hz", report.capacity_hz())
      .add_number_or_null("load", report.capacity_hz() > 0,
                          report.demand_hz() / report.capacity_hz())
      .add_number_or_null("busy_fraction", report.has_busy_fraction(), report.busy_fraction())
      .add_number("stall_fraction", report.stall_fraction())
      .add_number("rate_hz", report.rate_hz())
      .add_number("idle_rate_hz", report.idle_rate_hz())
      .add_number_or_null("max_rate_hz", report.max_rate_hz() > 0, report.max_rate_hz())
      .add_number_or_null("required_horizon_ms", report.required_horizon_ms() > 0,
                          report.required_horizon_ms())
      .add_number("hold_time_p99_ms", report.hold_time_p99_ms());
  if (report.has_announcement()) {
    const proto::BrainAnnouncement& announcement = report.announcement();
    writer.begin_object("announcement")
        .add_number("rack", announcement.rack())
        .add_string("version", announcement.version())
        .add_number("reloads", announcement.reload_count())
        .begin_object("digests");
    for (const auto& [file_name, digest] :
         std::map(announcement.digests().begin(), announcement.digests().end())) {
      writer.add_string(file_name, digest);
    }
    writer.end_object().end_object();
  } else {
    writer.add_null("announcement");
  }
  writer.end_object();
}

void write_zone(JsonWriter& writer, const proto::ZoneStatus& zone) {
  writer.begin_object()
      .add_string("name", zone.name())
      .add_string("pool", format_pool_name(zone.pool()))
      .add_boolean("home", zone.is_home())
      .add_number("brains", zone.brain_count())
      .add_number("desired_brains", zone.desired_brain_count())
      .add_number("capacity_hz", zone.capacity_hz())
      .add_number("demand_hz", zone.demand_hz())
      .add_number("site_robots", zone.robot_count())
      .add_number("site_demand_hz", zone.site_demand_hz())
      .add_number_or_null("round_trip_ms", zone.round_trip_us() > 0, zone.round_trip_us() / 1e3)
      .end_object();
}

void write_pool(JsonWriter& writer, const proto::SiteStatus& status,
                const proto::PoolStatus& pool) {
  proto::ZoneStatus total;
  for (const proto::ZoneStatus& zone : status.zones()) {
    if (zone.pool() == pool.name()) {
      total.set_brain_count(total.brain_count() + zone.brain_count());
      total.set_capacity_hz(total.capacity_hz() + zone.capacity_hz());
      total.set_demand_hz(total.demand_hz() + zone.demand_hz());
    }
  }
  writer.begin_object()
      .add_string("name", format_pool_name(pool.name()))
      .add_number("brains", total.brain_count())
      .add_number("capacity_hz", total.capacity_hz())
      .add_number("demand_hz", total.demand_hz())
      .add_number("queued_tasks", pool.queued_task_count());
  write_counts(writer, "robots", kRobotModeNames, pool.robot_counts());
  if (pool.has_model()) {
    write_model_status(writer, "model", pool.model());
  }
  writer.end_object();
}

// The mean over the site's active or idle robots, or null without any. Each brain's robots are
// attributed to its sites in proportion.
void write_site_rate(JsonWriter& writer, const proto::SiteStatus& status, bool is_active) {
  double robot_count = 0;
  double rate_sum_hz = 0;
  for (const proto::BrainSummary& brain : status.brains()) {
    if (const proto::LoadReport& report = brain.report();
        !brain.is_lost() && report.robot_count() > 0) {
      const double count =
          static_cast<double>(is_active ? report.active_robot_count() : count_idle_robots(report)) *
          report.site_robot_count() / report.robot_count();
      robot_count += count;
      rate_sum_hz += count * (is_active ? report.rate_hz() : report.idle_rate_hz());
    }
  }
  writer.add_number_or_null(is_active ? "rate_hz" : "idle_rate_hz", robot_count > 0,
                            robot_count > 0 ? rate_sum_hz / robot_count : 0);
}

void write_site_demand(JsonWriter& writer, const proto::SiteStatus& status) {
  double demand_hz = 0;
  for (const proto::BrainSummary& brain : status.brains()) {
    demand_hz += brain.is_lost() ? 0 : brain.report().site_demand_hz();
  }
  writer.add_number("demand_hz", demand_hz);
  write_site_rate(writer, status, /*is_active=*/true);
  write_site_rate(writer, status, /*is_active=*/false);
}

void write_link(JsonWriter& writer, const proto::AccessPointLink& link, double nominal_rate_hz) {
  const int degradation = std::clamp<int>(link.degradation(), 0, proto::LinkDegradation_MAX);
  const bool has_sizes = link.nominal_observation_bytes() > 0;
  writer.begin_object("link")
      .add_string("degradation", kLinkDegradationNames.at(degradation))
      .add_number("bytes_per_s", link.bytes_per_s())
      .add_number("backup_robots", link.backup_robot_count())
      .add_number("unprotected_robots", link.unprotected_robot_count())
      .add_number("metered_bytes_per_s", link.metered_bytes_per_s())
      .add_number("queueing_delay_ms", link.queueing_delay_ms())
      .add_number("active_rate_fraction", link.active_rate_fraction())
      .add_number("active_size_fraction", link.active_size_fraction())
      .add_number("active_rate_hz", nominal_rate_hz * link.active_rate_fraction())
      .add_number("nominal_rate_hz", nominal_rate_hz)
      .add_number_or_null("active_observation_bytes", has_sizes, link.active_observation_bytes())
      .add_number_or_null("nominal_observation_bytes", has_sizes, link.nominal_observation_bytes())
      .end_object();
}

void write_sample(JsonWriter& writer, const proto::FleetSample& sample) {
  writer.begin_object()
      .add_time("time", sample.time_ms())
      .add_number("cloud_robots", sample.cloud_robot_count())
      .add_number("local_robots", sample.local_robot_count())
      .add_number("ticks", sample.tick_count())
      .add_number("fallback_ticks", sample.fallback_tick_count())
      .add_number("turnaround_p50_ms", sample.turnaround_p50_us() / 1e3)
      .add_number("turnaround_p99_ms", sample.turnaround_p99_us() / 1e3)
      .add_number_or_null("queued_tasks", sample.has_queued_task_count(),
                          sample.queued_task_count())
      .add_number_or_null("picked_tasks", sample.has_pick_count(), sample.pick_count());
  if (sample.has_capacity()) {
    write_capacity_fields(writer.begin_object("capacity"), sample.capacity());
    writer.end_object();
  } else {
    writer.add_null("capacity");
  }
  writer.end_object();
}

void write_hold(JsonWriter& writer, const proto::SiteStatus& status) {
  writer.add_number_or_null("max_permit_duration_s", status.max_permit_duration_ns() > 0,
                            to_seconds(Duration{status.max_permit_duration_ns()}));
  if (!status.is_awaiting_resume()) {
    writer.add_null("hold");
    return;
  }
  writer.begin_object("hold")
      .add_string("detail",
                  fmt::format("the ledger was restored, force-recovered or reinstated, and assigns "
                              "no task until `ledger resume`; {} robots are unreported",
                              status.unreported_robot_count()))
      .begin_array("robots");
  for (const proto::UnreportedRobot& robot : status.unreported_robots()) {
    writer.begin_object()
        .add_number("id", robot.robot_id())
        .add_string("reason", get_reason_name(robot))
        .add_string_or_null("sdk_version", robot.sdk_version())
        .end_object();
  }
  writer.end_array().end_object();
}

void write_unassignable_tasks(JsonWriter& writer, const proto::SiteStatus& status) {
  writer.add_number("unassignable_tasks", status.unassignable_task_count())
      .begin_array("unassignable");
  for (const proto::UnassignableTasks& entry : status.unassignable_tasks()) {
    writer.begin_object().add_number_or_null("robot", entry.has_pinned_robot_id(),
                                             entry.pinned_robot_id());
    write_labels(writer, entry.labels());
    writer.add_string("reason", get_reason_name(entry.reason()))
        .add_number("tasks", entry.task_count())
        .end_object();
  }
  writer.end_array();
}

HttpResponse render_status(const std::string& site_name, double nominal_rate_hz,
                           const proto::LedgerResponse& response) {
  const proto::SiteStatus& status = response.site_status();
  JsonWriter writer;
  writer.begin_object().add_string("site", site_name).add_number("generation", status.generation());
  write_counts(writer, "tasks", kTaskStateNames, status.task_counts());
  writer.add_number("alarms", status.alarm_count());
  writer.add_number("retrying_tasks", status.retrying_task_count())
      .add_number("quarantined_robots", status.quarantined_robot_count())
      .add_number("suspended_robots", status.suspended_robot_count())
      .add_number("paused_robots", status.paused_robot_count())
      .add_number("robots_needing_help", status.help_robot_count())
      .add_number("unreported_robots", status.unreported_robot_count());
  write_counts(writer, "robots", kRobotModeNames, status.robot_counts());
  write_hold(writer, status);
  write_unassignable_tasks(writer, status);
  status.last_backup_time_ms() != 0
      ? writer.add_time("last_backup_at", status.last_backup_time_ms())
      : writer.add_null("last_backup_at");
  write_site_demand(writer, status);
  writer.begin_array("access_points");
  for (const proto::AccessPointStatus& access_point : status.access_points()) {
    writer.begin_object().add_string("name", access_point.name());
    write_counts(writer, "robots", kRobotModeNames, access_point.robot_counts());
    if (access_point.has_link()) {
      write_link(writer, access_point.link(), nominal_rate_hz);
    }
    writer.end_object();
  }
  writer.end_array().begin_array("brains");
  for (const proto::BrainSummary& brain : status.brains()) {
    write_brain(writer, brain);
  }
  writer.end_array().begin_array("zones");
  for (const proto::ZoneStatus& zone : status.zones()) {
    write_zone(writer, zone);
  }
  writer.end_array().begin_array("pools");
  for (const proto::PoolStatus& pool : status.pools()) {
    write_pool(writer, status, pool);
  }
  writer.end_array().begin_array("hours");
  for (const proto::HourCounts& hour : status.hours()) {
    writer.begin_object()
        .add_time("start", hour.start_time_ms())
        .add_number("picked", hour.pick_count())
        .end_object();
  }
  writer.end_array().begin_array("history");
  for (const proto::FleetSample& sample : status.history()) {
    write_sample(writer, sample);
  }
  return make_json_response(200, writer.end_array().end_object().finish_text());
}

Result<> get_site_status(ApiHandler& api, const RouteRequest& request, HttpCallback callback) {
  const auto sample_count =
      read_integer_parameter(request, "history", 0, FleetMonitor::kMaxSampleCount);
  RETURN_IF_ERROR(sample_count);
  proto::LedgerRequest call = make_site_request(request);
  call.mutable_get_site_status()->set_sample_count(sample_count->value_or(0));
  api.call_ledger(
      request.now, std::move(call), std::move(callback),
      std::bind_front(render_status, request.site->name, api.get_config().control.rate_hz));
  return {};
}

Result<> list_sites(ApiHandler& api, const RouteRequest& request, HttpCallback callback) {
  JsonWriter writer;
  writer.begin_object().begin_array("sites");
  for (const SiteConfig& site : api.get_config().sites) {
    if (!request.token->allows_site(site.name)) {
      continue;
    }
    writer.begin_object()
        .add_string("name", site.name)
        .add_number("id", site.id.value)
        .end_object();
  }
  writer.end_array().end_object();
  std::exchange(callback, {})(request.now, make_json_response(200, writer.finish_text()));
  return {};
}

Result<> get_access(ApiHandler& api, const RouteRequest& request, HttpCallback callback) {
  JsonWriter writer;
  writer.begin_object()
      .add_string("token_name", request.token->name)
      .add_string("role", get_role_name(request.token->role))
      .begin_array("brains");
  for (const BrainConfig& brain : api.get_config().brains) {
    writer.begin_object()
        .add_number("id", brain.id.value)
        .add_string("api_address",
                    brain.api_name.empty() ? format_endpoint(brain.api_endpoint) : brain.api_name)
        .end_object();
  }
  writer.end_array().end_object();
  std::exchange(callback, {})(request.now, make_json_response(200, writer.finish_text()));
  return {};
}

}  // namespace

void add_status_routes(ApiHandler& api) {
  api.add_route({"GET", "/v1/access", ApiRole::kRead, {}, bind_api(api, get_access)});
  api.add_route({"GET", "/v1/sites", ApiRole::kRead, {}, bind_api(api, list_sites)});
  api.add_route({"GET",
                 "/v1/sites/{site}/status",
                 ApiRole::kRead,
                 {"history"},
                 bind_api(api, get_site_status)});
}

}  // namespace fleetbrain
