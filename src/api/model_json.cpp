#include "api/model_json.h"

#include <array>

#include "support/common/default_name.h"

namespace fleetbrain {
namespace {

// Indexed by proto::Rollout::State.
constexpr std::array<std::string_view, 5> kRolloutStateNames = {"complete", "loading", "canary",
                                                                "rolled_back", "rolling_back"};

void write_rollout_version(JsonWriter& writer, std::string_view key, const std::string& version,
                           const proto::AttemptCounts& counts) {
  writer.begin_object(key)
      .add_string("version", decode_default_name(version))
      .add_number("picks", counts.picked_count())
      .add_number("failed_attempts", counts.failed_count())
      .end_object();
}

void write_rollout(JsonWriter& writer, const proto::ModelStatus& status) {
  const proto::Rollout& rollout = status.rollout();
  const proto::RolloutPlan& plan = rollout.plan();
  writer.begin_object("rollout")
      .add_number("id", rollout.id())
      .add_string("state", kRolloutStateNames.at(rollout.state()));
  write_rollout_version(writer, "old", rollout.old_version(), rollout.old_counts());
  write_rollout_version(writer, "new", rollout.new_version(), rollout.new_counts());
  writer.begin_array("stages");
  for (const std::uint32_t percent : plan.stage_percents()) {
    writer.add_number({}, percent);
  }
  writer.end_array()
      .add_number_or_null("stage_percent", rollout.state() == proto::Rollout::STATE_CANARY,
                          plan.stage_percents(static_cast<int>(rollout.stage_index())))
      .add_number_or_null("slowdown_percent", status.has_slowdown_percent(),
                          status.slowdown_percent())
      .add_string_or_null("waiting_for", status.pending_condition())
      .add_string_or_null("stop_reason", rollout.stop().reason())
      .add_time("updated_at", rollout.update_time_ms())
      .end_object();
}

}  // namespace

void write_model_status(JsonWriter& writer, const proto::ModelStatus& status) {
  writer.begin_object()
      .add_string("pool", decode_default_name(status.pool()))
      .add_string("stable_version", decode_default_name(status.stable_version()))
      .begin_array("versions");
  for (const proto::VersionStatus& version : status.versions()) {
    writer.begin_object()
        .add_string("version", decode_default_name(version.name()))
        .add_number("robots", version.robot_count())
        .add_number("warm_brains", version.warm_brain_count())
        .end_object();
  }
  writer.end_array();
  if (status.has_rollout()) {
    write_rollout(writer, status);
  } else {
    writer.add_null("rollout");
  }
  writer.end_object();
}

}  // namespace fleetbrain
