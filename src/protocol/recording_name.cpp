#include "protocol/recording_name.h"

#include "protocol/key_text.h"

namespace fleetbrain {

std::string format_task_tag(std::string_view task_id) {
  constexpr std::size_t kDigitCount = 16;
  return format_key(derive_key({}, "task", task_id)).substr(0, kDigitCount);
}

std::string format_recording_pattern(std::string_view task_id) {
  return "*Z-" + format_task_tag(task_id) + "-*.mcap";
}

}  // namespace fleetbrain
