#include "api/model_json.h"

#include "ledger/leader/canary_analysis.h"
#include "ledger/state/model_records.h"
#include "ledger/state/responses.h"
#include "protocol/rollout_order.h"

namespace fleetbrain {
namespace {

constexpr std::array<std::string_view, proto::ModelStatus::Wait_ARRAYSIZE> kRolloutWaitNames = {
    "", "brains", "obstacle", "duration", "attempts", "other_site", "approval"};

std::string_view get_rollout_state(const proto::ModelStatus& status) {
  const proto::Rollout& rollout = status.model().rollout();
  if (is_rollout_running(rollout)) {
    return "running";
  }
  if (is_rollout_stopped(rollout)) {
    return status.wait() == proto::ModelStatus::WAIT_NONE ? "rolled_back" : "rolling_back";
  }
  return "complete";
}

void write_rollout(JsonWriter& writer, const proto::ModelStatus& status) {
  const proto::Rollout& rollout = status.model().rollout();
  writer.begin_object("rollout")
      .add_number("id", rollout.id())
      .add_string("state", get_rollout_state(status))
      .add_string("old_version", rollout.old_version())
      .add_string("new_version", rollout.new_version())
      .add_number("stage", rollout.stage_index())
      .begin_array("stages");
  for (const proto::Rollout::Stage& stage : rollout.stages()) {
    writer.begin_object()
        .add_number("percent", stage.percent())
        .add_boolean("hold", stage.needs_approval())
        .end_object();
  }
  writer.end_array()
      .add_number("listed_robots", rollout.robots_size())
      .add_number("stage_duration_s", rollout.stage_duration_ms() / 1e3)
      .add_number("min_attempts", rollout.min_attempt_count())
      .add_number("max_slowdown_percent", rollout.max_slowdown_percent())
      .add_number_or_null("batch_slowdown_percent", status.has_slowdown_percent(),
                          status.slowdown_percent())
      .add_string_or_null("waits_for", get_enum_name(kRolloutWaitNames, status.wait()))
      .add_string_or_null("wait_detail", status.wait_description())
      .add_string_or_null("stop_reason", rollout.stop_reason())
      .end_object();
}

void write_estimate(JsonWriter& writer, std::string_view key,
                    const std::optional<Estimate>& estimate) {
  if (!estimate) {
    writer.add_null(key);
    return;
  }
  writer.begin_object(key)
      .add_number("value", estimate->value)
      .add_number("low", estimate->low)
      .add_number("high", estimate->high)
      .end_object();
}

void write_version_counts(JsonWriter& writer, const proto::VersionCounts& counts) {
  writer.add_number("picked", counts.picked_count())
      .add_number("failed", counts.failed_count())
      .add_number("untimed_picks", counts.untimed_pick_count())
      .add_number("cycle_ms_sum", counts.cycle_ms_sum())
      .add_number("cycle_ms_square_sum", counts.cycle_ms_square_sum());
  write_estimate(writer, "success_rate", estimate_success_rate(counts));
  write_estimate(writer, "cycle_s", estimate_cycle_time_s(counts));
}

// `neutral_value` is that of equal versions.
std::string_view judge_estimate(const std::optional<Estimate>& estimate, double neutral_value,
                                bool is_higher_better) {
  if (!estimate) {
    return "too_few";
  }
  if (estimate->low <= neutral_value && neutral_value <= estimate->high) {
    return "inconclusive";
  }
  return (estimate->value > neutral_value) == is_higher_better ? "better" : "worse";
}

}  // namespace

void write_model_status(JsonWriter& writer, std::string_view key,
                        const proto::ModelStatus& status) {
  const proto::PoolModel& model = status.model();
  writer.begin_object(key)
      .add_string("pool", format_pool_name(model.pool()))
      .add_number("changing_brains", status.changing_brain_count())
      .add_number("mixed_attempts", model.mixed_attempt_count())
      .begin_array("versions");
  for (const proto::VersionStatus& version : status.versions()) {
    writer.begin_object()
        .add_string_or_null("version", version.name())
        .add_boolean("declared", version.is_declared())
        .add_number("brains", version.brain_count())
        .add_number("robots", version.robot_count());
    write_version_counts(writer, get_version_counts(model, version.name()));
    writer.end_object();
  }
  writer.end_array();
  if (model.rollout().id() != 0) {
    write_rollout(writer, status);
  } else {
    writer.add_null("rollout");
  }
  writer.end_object();
}

void write_comparison(JsonWriter& writer, std::string_view key,
                      const proto::VersionCounts& baseline, const proto::VersionCounts& candidate) {
  writer.begin_object(key);
  for (const auto& [role, counts] :
       {std::pair("baseline", &baseline), std::pair("candidate", &candidate)}) {
    write_version_counts(writer.begin_object(role).add_string("version", counts->version()),
                         *counts);
    writer.end_object();
  }
  const std::optional<Estimate> success_change = estimate_success_change(baseline, candidate);
  const std::optional<Estimate> cycle_ratio = estimate_cycle_ratio(baseline, candidate);
  write_estimate(writer, "success_change", success_change);
  write_estimate(writer, "cycle_ratio", cycle_ratio);
  writer.add_string("success_verdict", judge_estimate(success_change, 0, /*is_higher_better=*/true))
      .add_string("cycle_verdict", judge_estimate(cycle_ratio, 1, /*is_higher_better=*/false))
      .add_number("min_picks", kMinComparedCount)
      .end_object();
}

void write_model_versions(JsonWriter& writer,
                          const google::protobuf::RepeatedPtrField<std::string>& versions) {
  if (versions.empty()) {
    return;
  }
  writer.begin_array("model_versions");
  for (const std::string& version : versions) {
    writer.add_string({}, version);
  }
  writer.end_array();
}

}  // namespace fleetbrain
