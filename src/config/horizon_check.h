#pragma once

#include <fmt/format.h>

#include "config/cluster_config.h"
#include "support/toml/toml_reader.h"

namespace fleetbrain {

// Checks the [control] table of a configuration or a scenario. A robot's runtime does not start
// unless a chunk outlasts the period between two requests.
inline void check_horizon(const TomlTable& table, const ControlConfig& control) {
  for (const auto& [key, rate_hz] : {std::pair("rate_hz", control.rate_hz),
                                     std::pair("idle_rate_hz", control.get_idle_rate_hz())}) {
    if (1 / rate_hz >= to_seconds(control.horizon)) {
      return table.report_error(
          "horizon_ms",
          fmt::format("{} must exceed the period of {}={}, which is {:g} ms",
                      to_milliseconds(control.horizon), key, rate_hz, 1000 / rate_hz));
    }
  }
}

inline void check_idle_rates(const TomlTable& table, const ControlConfig& control) {
  const double idle_rate_hz = control.get_idle_rate_hz();
  if (idle_rate_hz > control.rate_hz) {
    table.report_error("idle_rate_hz",
                       fmt::format("{} exceeds rate_hz = {}", idle_rate_hz, control.rate_hz));
  }
  if (control.min_idle_rate_hz && *control.min_idle_rate_hz > idle_rate_hz) {
    table.report_error("min_idle_rate_hz", fmt::format("{} exceeds idle_rate_hz = {}",
                                                       *control.min_idle_rate_hz, idle_rate_hz));
  }
}

}  // namespace fleetbrain
