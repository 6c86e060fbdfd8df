#pragma once

#include <functional>
#include <string_view>

namespace fleetbrain {

using OutputHandler = std::function<void(std::string_view text)>;

// Reads `descriptor` until its end, or until `stop_descriptor` hangs up. Collects the text for up
// to a second before it passes it on, so that a traceback is one log event, and drops the oldest
// text beyond 32 KiB in that time.
void forward_output(int descriptor, int stop_descriptor, const OutputHandler& handle_output);

}  // namespace fleetbrain
