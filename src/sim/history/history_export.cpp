#include "sim/history/history_export.h"

#include <array>
#include <boost/mp11.hpp>
#include <cctype>
#include <nlohmann/json.hpp>

#include "support/common/check.h"

namespace fleetbrain::sim {
namespace {

// In the order of Event's alternatives.
constexpr auto kTypeNames = std::to_array<std::string_view>({"power_on",
                                                             "power_off",
                                                             "tick_run",
                                                             "request",
                                                             "reply",
                                                             "grant",
                                                             "scene_change",
                                                             "roaming_gap",
                                                             "traffic",
                                                             "motion",
                                                             "pick",
                                                             "submit",
                                                             "task_read",
                                                             "feed_page",
                                                             "phase",
                                                             "replicas",
                                                             "fault_start",
                                                             "fault_end",
                                                             "brain_usage",
                                                             "violation",
                                                             "run_error",
                                                             "resolve",
                                                             "ledger_reset",
                                                             "activity",
                                                             "real_time",
                                                             "chunk_replay",
                                                             "worker_failure",
                                                             "tracking",
                                                             "replica_outdated",
                                                             "resume",
                                                             "event_page",
                                                             "purge",
                                                             "id_reuse",
                                                             "alarm",
                                                             "final_pick",
                                                             "brain_start",
                                                             "brain_termination",
                                                             "brain_exit",
                                                             "chunk_timing",
                                                             "frame",
                                                             "picture",
                                                             "trace_read",
                                                             "rollout",
                                                             "takeover",
                                                             "cellular_traffic",
                                                             "journal_loss"});
static_assert(kTypeNames.size() == std::variant_size_v<Event>);

// Writes kFailedGrasp as "failed_grasp".
void append_enumerator(std::string& output, std::string_view name) {
  output += '"';
  for (std::size_t index = 1; index < name.size(); ++index) {
    if (index > 1 && std::isupper(name[index]) != 0) {
      output += '_';
    }
    output += static_cast<char>(std::tolower(name[index]));
  }
  output += '"';
}

template <typename T>
void append_members(std::string& output, const T& value);

// Integers bypass the JSON library, because nearly every value is one.
template <typename T>
void append_json(std::string& output, const T& value) {
  if constexpr (std::is_same_v<T, Duration>) {
    output += std::to_string(value.count());
  } else if constexpr (std::is_same_v<T, bool>) {
    output += value ? "true" : "false";
  } else if constexpr (std::is_integral_v<T>) {
    output += std::to_string(value);
  } else if constexpr (std::is_enum_v<T>) {
    append_enumerator(output, boost::describe::enum_to_string(value, ""));
  } else if constexpr (std::is_same_v<T, double> || std::is_same_v<T, std::string>) {
    output += nlohmann::json(value).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
  } else if constexpr (requires { value.size(); }) {
    output += '[';
    for (const auto& element : value) {
      output += output.back() == '[' ? "" : ",";
      append_json(output, element);
    }
    output += ']';
  } else {
    output += '{';
    append_members(output, value);
    output += '}';
  }
}

template <typename T>
void append_member(std::string& output, const char* name, const T& value) {
  if constexpr (requires { value.has_value(); }) {
    if (value) {
      append_member(output, name, *value);
    }
  } else {
    output += output.back() == '{' ? "\"" : ",\"";
    output += name;
    output += std::is_same_v<T, Duration> ? "_ns\":" : "\":";
    append_json(output, value);
  }
}

template <typename T>
void append_members(std::string& output, const T& value) {
  using Members = boost::describe::describe_members<T, boost::describe::mod_public>;
  boost::mp11::mp_for_each<Members>(
      [&](auto member) { append_member(output, member.name, value.*member.pointer); });
}

// The robot or site, the time, and the type.
using SortKey = std::tuple<std::uint32_t, Duration, std::size_t>;

template <typename T>
std::uint32_t get_group(const T& event) {
  if constexpr (requires { event.robot; }) {
    return event.robot;
  } else if constexpr (SiteEvent<T>) {
    return event.site;
  }
  return 0;
}

Result<> export_shard(const HistorySource& source, std::uint32_t shard, std::ostream& output) {
  std::vector<std::pair<SortKey, std::string>> lines;
  const auto add_line = [&](const Event& event) {
    std::visit(
        [&](const auto& value) {
          std::string line = R"({"type":")";
          (line += kTypeNames[event.index()]) += '"';
          append_members(line, value);
          line += "}\n";
          lines.emplace_back(SortKey{get_group(value), value.time, event.index()}, std::move(line));
        },
        event);
  };
  RETURN_IF_ERROR(read_events(source, shard, add_line));
  std::ranges::sort(lines);
  for (const auto& [key, line] : lines) {
    output << line;
  }
  if (!output.flush()) {
    return Error{"cannot write the exported history"};
  }
  return {};
}

}  // namespace

Result<> export_events(const HistorySource& source, std::ostream& output) {
  RETURN_IF_ERROR(export_shard(source, kRunShard, output));
  for (std::uint32_t index = 0; index < kRunShard; ++index) {
    RETURN_IF_ERROR(export_shard(source, (index + kRobotShardCount) % kRunShard, output));
  }
  return {};
}

}  // namespace fleetbrain::sim
