#pragma once

#include <fmt/format.h>

#include "config/cluster_config.h"
#include "toml_reader/toml_reader.h"

namespace fleetbrain {

// Checks the [control] table of a configuration or a scenario. A robot's runtime does not start
// unless a chunk outlasts the period between two requests.
inline void check_horizon(const TomlTable& table, const ControlConfig& control) {
  if (1 / control.rate_hz >= to_seconds(control.horizon)) {
    table.report_error(
        "horizon_ms",
        fmt::format("{} must exceed the period of rate_hz={}, which is {:g} ms",
                    to_milliseconds(control.horizon), control.rate_hz, 1000 / control.rate_hz));
  }
}

}  // namespace fleetbrain
