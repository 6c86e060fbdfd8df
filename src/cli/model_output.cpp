#include "cli/model_output.h"

#include <fmt/format.h>

#include "api/model_json.h"

namespace fleetbrain {
namespace {

proto::VersionCounts sum_version_counts(const Json& models, const std::string& version) {
  proto::VersionCounts sum;
  sum.set_version(version);
  for (const Json& model : models) {
    for (const Json& entry : model.at("versions")) {
      if (entry.at("version") == version) {
        const auto get_count = [&](const char* key) { return entry.at(key).get<std::uint64_t>(); };
        sum.set_picked_count(sum.picked_count() + get_count("picked"));
        sum.set_failed_count(sum.failed_count() + get_count("failed"));
        sum.set_untimed_pick_count(sum.untimed_pick_count() + get_count("untimed_picks"));
        sum.set_cycle_ms_sum(sum.cycle_ms_sum() + get_count("cycle_ms_sum"));
        sum.set_cycle_ms_square_sum(sum.cycle_ms_square_sum() + get_count("cycle_ms_square_sum"));
      }
    }
  }
  return sum;
}

// Formats scale * estimate + offset.
std::string format_estimate(const Json& estimate, double scale, double offset,
                            std::string_view unit) {
  if (estimate.is_null()) {
    return "-";
  }
  const auto get_value = [&](const char* key) {
    return scale * estimate.at(key).get<double>() + offset;
  };
  return fmt::format("{:.2f}{} ({:.2f} to {:.2f})", get_value("value"), unit, get_value("low"),
                     get_value("high"));
}

std::string describe_verdict(const Json& comparison, const char* key, std::string_view change,
                             std::string_view counted_name) {
  const auto verdict = comparison.at(key).get<std::string>();
  if (verdict == "too_few") {
    return fmt::format("too few {} to compare; each version needs {}", counted_name,
                       format_cell(comparison.at("min_picks")));
  }
  return fmt::format(
      "{}, {}", change,
      verdict == "inconclusive"
          ? fmt::format("which chance can explain; more {} narrow the interval", counted_name)
          : "significantly " + verdict);
}

}  // namespace

std::string describe_rollout(const Json& model) {
  const Json& rollout = model.at("rollout");
  std::string text = format_cell(model.at("site")) + ": ";
  if (rollout.is_null()) {
    return text + "no rollout yet";
  }
  auto state = rollout.at("state").get<std::string>();
  std::ranges::replace(state, '_', ' ');
  text += fmt::format("the rollout from {} to {} is {}", format_cell(rollout.at("old_version")),
                      format_cell(rollout.at("new_version")), state);
  if (state == "running") {
    const Json& percent =
        rollout.at("stages").at(rollout.at("stage").get<std::size_t>()).at("percent");
    text += percent == 0 ? " on the listed robots"
                         : fmt::format(" on {}% of the robots", format_cell(percent));
  }
  if (!rollout.at("waits_for").is_null()) {
    text += ", and waits for " + format_cell(rollout.at("wait_detail"));
  }
  return rollout.at("stop_reason").is_null()
             ? text
             : text + ". Reason: " + format_cell(rollout.at("stop_reason"));
}

void print_models(const GlobalOptions& options, const Json& models) {
  if (options.is_json) {
    return print_json(models);
  }
  Json rows = Json::array();
  for (const Json& model : models) {
    for (Json row : model.at("versions")) {
      row["site"] = model.at("site");
      rows.push_back(std::move(row));
    }
  }
  print_table(rows, {"site", "version", "brains", "robots", "picked", "failed"});
  for (const Json& model : models) {
    fmt::print("{}\n", describe_rollout(model));
  }
}

void print_comparison(const GlobalOptions& options, const Json& models, const std::string& baseline,
                      const std::string& candidate) {
  JsonWriter writer;
  write_comparison(writer, {}, sum_version_counts(models, baseline),
                   sum_version_counts(models, candidate));
  const Json comparison = Json::parse(writer.finish_text());
  if (options.is_json) {
    return print_json(comparison);
  }
  Json rows = {comparison.at("baseline"), comparison.at("candidate")};
  for (Json& row : rows) {
    row["success"] = format_estimate(row.at("success_rate"), 100, 0, "%");
    row["cycle"] = format_estimate(row.at("cycle_s"), 1, 0, " s");
  }
  print_table(rows, {"version", "picked", "failed", "success", "cycle"});
  fmt::print(
      "Success of {}: {}.\nCycle time of {}: {}.\nThe intervals have 95% confidence.\n", candidate,
      describe_verdict(
          comparison, "success_verdict",
          "changed by " + format_estimate(comparison.at("success_change"), 100, 0, " points"),
          "attempts"),
      candidate,
      describe_verdict(
          comparison, "cycle_verdict",
          "changed by " + format_estimate(comparison.at("cycle_ratio"), 100, -100, "%"), "picks"));
}

}  // namespace fleetbrain
