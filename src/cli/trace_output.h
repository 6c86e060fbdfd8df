#pragma once

#include "cli/response_json.h"

namespace fleetbrain {

// Prints the API's trace of a task as text.
void print_trace(const Json& trace);
// Prints the `timings` of an attempt or of a robot's last minute as text.
void print_timings(const Json& timings);

}  // namespace fleetbrain
