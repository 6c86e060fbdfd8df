#pragma once

#include <string_view>
#include <vector>

// Shared by the parser and the renderer. Each list is indexed by its enumeration.
namespace fleetbrain {

inline constexpr int kConfigFormatVersion = 1;
inline const std::vector<std::string_view> kLogLevelNames = {"debug", "info", "warning", "error"};
inline const std::vector<std::string_view> kJointTypeNames = {"revolute", "prismatic", "gripper",
                                                              "continuous"};

}  // namespace fleetbrain
