#include "api/timing_json.h"

#include "api/robot_names.h"
#include "api/task_json.h"
#include "ledger/state/attempt_history.h"
#include "ledger/state/attempt_traces.h"
#include "ledger/state/responses.h"
#include "protocol/chunk_timing.h"
#include "protocol/recording_name.h"

namespace fleetbrain {
namespace {

// In the order of kTimingPercentiles.
constexpr std::array<std::string_view, kTimingPercentiles.size()> kQuantileKeys = {
    "p50_ms", "p90_ms", "p99_ms", "max_ms"};

void write_parts(JsonWriter& writer, std::string_view key, const proto::TimingSummary& summary) {
  writer.begin_object(key);
  for (std::size_t part_index = 0; part_index < kChunkPartCount; ++part_index) {
    const auto part = static_cast<ChunkPart>(part_index);
    if (!get_quantile(summary, part, kTimingPercentiles.back())) {
      writer.add_null(kChunkPartNames[part_index]);
      continue;
    }
    writer.begin_object(kChunkPartNames[part_index]);
    for (std::size_t index = 0; index < kQuantileKeys.size(); ++index) {
      // A long interval keeps only a subset of its chunks, but always the maximum.
      const Duration duration = get_quantile(summary, part, kTimingPercentiles[index])
                                    .value_or(*get_quantile(summary, part, 100));
      const double value_ms = to_milliseconds(duration);
      writer.add_json(kQuantileKeys[index],
                      fmt::format("{:.{}f}", value_ms, value_ms < 10 ? 1 : 0));
    }
    writer.end_object();
  }
  writer.end_object();
}

void write_steps(JsonWriter& writer, const proto::AttemptTrace& trace) {
  if (!trace.has_timings()) {
    writer.add_null("steps");
    return;
  }
  writer.begin_object("steps")
      .add_number_or_null("permit_requested_ms", trace.has_permit_request_ms(),
                          trace.permit_request_ms())
      .add_number_or_null("permit_received_ms", trace.has_permit_ms(), trace.permit_ms())
      .add_number_or_null("grasped_ms", trace.has_grasp_ms(), trace.grasp_ms())
      .add_number("ended_ms", trace.timings().duration_ms())
      .end_object();
}

void write_attempt_trace(JsonWriter& writer, const proto::Task& task,
                         const proto::AttemptRecord& attempt) {
  const proto::AttemptTrace* stored_trace = find_attempt_trace(task, attempt.attempt());
  const proto::AttemptTrace& trace =
      stored_trace != nullptr ? *stored_trace : proto::AttemptTrace::default_instance();
  write_attempt(writer.begin_object(), task, attempt);
  writer
      .add_time_or_null("started_at", trace.has_start_ms() && attempt.has_assign_delay_ms(),
                        task.submit_time_ms() + attempt.assign_delay_ms() + trace.start_ms())
      .begin_array("owners");
  for (const std::uint32_t brain_id : trace.owner_ids()) {
    writer.add_number({}, brain_id);
  }
  writer.end_array()
      .add_boolean("taken_over", trace.was_taken_over())
      .add_number("omitted_owners", trace.omitted_owner_count())
      .begin_array("model_versions");
  for (const std::string& model_version :
       trace.model_versions().empty() ? attempt.model_versions() : trace.model_versions()) {
    writer.add_string({}, model_version);
  }
  writer.end_array();
  write_steps(writer, trace);
  write_timings(writer, "timings", trace.has_timings(), trace.timings());
  writer.end_object();
}

void write_pool_timings(JsonWriter& writer, const proto::PoolTimings& pool, Duration horizon) {
  writer.begin_object()
      .add_string("name", format_pool_name(pool.pool()))
      .add_number("horizon_ms", to_milliseconds(horizon));
  write_parts(writer, "typical_parts", pool.typical_timings());
  writer.begin_array("capacity_peaks");
  for (const proto::CapacitySample& peak : pool.capacity_peaks()) {
    write_capacity_fields(writer.begin_object().add_time("start", peak.time_ms()), peak);
    writer.add_number("max_brain_capacity_hz", peak.max_brain_capacity_hz()).end_object();
  }
  writer.end_array().end_object();
}

}  // namespace

void write_timings(JsonWriter& writer, std::string_view key, bool is_present,
                   const proto::TimingSummary& summary) {
  if (!is_present) {
    writer.add_null(key);
    return;
  }
  writer.begin_object(key)
      .add_number("duration_ms", summary.duration_ms())
      .add_number("chunks", summary.chunk_count())
      .add_number("fallback_ms", summary.fallback_ms())
      .add_number("max_missed_chunks", summary.max_missed_chunk_count());
  write_parts(writer, "parts", summary);
  writer.end_object();
}

void write_capacity_fields(JsonWriter& writer, const proto::CapacitySample& sample) {
  writer.add_number("demand_hz", sample.demand_hz())
      .add_number("capacity_hz", sample.capacity_hz())
      .add_number_or_null("busy_fraction", sample.has_busy_fraction(), sample.busy_fraction())
      .add_number("brains", sample.brain_count());
}

void write_task_trace(JsonWriter& writer, const proto::Task& task) {
  writer.begin_object()
      .add_string("id", task.id())
      .add_string("state", get_task_state_name(task.state()))
      .add_time("submitted_at", task.submit_time_ms())
      .add_string("recording_pattern", format_recording_pattern(task.id()))
      .begin_array("attempts");
  for (const proto::AttemptRecord& attempt : list_attempts(task)) {
    write_attempt_trace(writer, task, attempt);
  }
  writer.end_array().end_object();
}

void write_site_timings(JsonWriter& writer, const proto::SiteStatus& status,
                        const ClusterConfig& config) {
  writer.begin_object().begin_array("slowest_robots");
  for (const proto::RobotStatus& robot : status.slowest_robots()) {
    writer.begin_object()
        .add_number("id", robot.robot_id())
        .add_string("mode", get_enum_name(kRobotModeNames, robot.mode()))
        .add_string("pool", format_pool_name(robot.pool()))
        .add_string("access_point", robot.access_point())
        .add_number_or_null("owner", robot.owner().epoch() != 0, robot.owner().brain_id());
    write_timings(writer, "timings", /*is_present=*/true, robot.recent_timings());
    writer.end_object();
  }
  writer.end_array().begin_array("pools");
  for (const proto::PoolTimings& pool : status.pool_timings()) {
    if (config.has_pool(pool.pool())) {
      write_pool_timings(writer, pool, config.get_pool(pool.pool()).control.horizon);
    }
  }
  writer.end_array().end_object();
}

}  // namespace fleetbrain
