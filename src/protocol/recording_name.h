#pragma once

#include <string>
#include <string_view>

namespace fleetbrain {

// What the name of a recording has in place of its task's id: 16 hexadecimal digits.
std::string format_task_tag(std::string_view task_id);

// A shell pattern for the names of a task's complete recordings.
std::string format_recording_pattern(std::string_view task_id);

}  // namespace fleetbrain
