#include "sim/cli/conventional_options.h"

#include <fmt/format.h>

namespace fleetbrain::sim {

void define_conventional_options(CLI::App& app, CLI::Option* virtual_flag,
                                 std::optional<ConventionalSettings>& settings) {
  // CLI11 runs the callbacks in the order of definition.
  CLI::Option* flag =
      app.add_flag_callback(
             "--conventional", [&settings] { settings.emplace(); },
             "Run a model of a conventional design instead of fleetbrain, for comparison")
          ->needs(virtual_flag);
  const auto add_number = [&](const char* name, const char* description, double default_value,
                              const std::function<void(ConventionalSettings&, double)>& store) {
    return app
        .add_option_function<double>(
            name,
            [&settings, store](double value) {
              if (settings) {
                store(*settings, value);
              }
            },
            description)
        ->default_str(fmt::to_string(default_value))
        ->needs(flag);
  };
  const ConventionalSettings defaults;
  add_number("--lease-timeout-ms", "Silence after which a lease is acquired again",
             to_milliseconds(defaults.lease_timeout),
             [](auto& output, double value) { output.lease_timeout = from_milliseconds(value); })
      ->check(CLI::Range(1.0, 600'000.0));
  add_number("--start-delay-ms", "Time from an observation to its chunk's start",
             to_milliseconds(defaults.start_delay),
             [](auto& output, double value) { output.start_delay = from_milliseconds(value); })
      ->check(CLI::Range(1.0, 600'000.0));
  add_number("--resync-slots", "Batch slots that a state resync takes", defaults.resync_slot_count,
             [](auto& output, double value) {
               output.resync_slot_count = static_cast<std::uint32_t>(value);
             })
      ->check(CLI::Range(0, 10'000));
  app.add_flag_callback(
         "--replace-queued",
         [&settings] {
           if (settings) {
             settings->replaces_queued_request = true;
           }
         },
         "A robot's newer request replaces its queued one, instead of being dropped")
      ->needs(flag);
}

}  // namespace fleetbrain::sim
