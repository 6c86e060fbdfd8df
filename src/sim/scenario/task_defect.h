#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "fleetbrain/time.h"

namespace fleetbrain::sim {

// What is wrong with the tasks of a bad_tasks fault.
enum class TaskDefect : std::uint8_t {
  kGivenBack,    // Every arm gives the task back.
  kRefused,      // The policy refuses the input of an arm that holds the task.
  kUngraspable,  // Every grasp fails.
  kCrash,        // The arm's program crashes, and restarts after kCrashRestartDelay.
};

inline constexpr Duration kCrashRestartDelay = 500ms;

// In the order of the enumerators. A bad task's payload is its defect's name, as a JSON string.
inline const std::vector<std::string_view> kDefectNames = {"given_back", "refused", "ungraspable",
                                                           "crash"};

inline std::optional<TaskDefect> parse_task_defect(std::string_view payload) {
  const auto name = std::ranges::find_if(kDefectNames, [&](std::string_view candidate) {
    return payload.size() == candidate.size() + 2 && payload.substr(1).starts_with(candidate);
  });
  return name == kDefectNames.end()
             ? std::nullopt
             : std::optional(static_cast<TaskDefect>(name - kDefectNames.begin()));
}

}  // namespace fleetbrain::sim
