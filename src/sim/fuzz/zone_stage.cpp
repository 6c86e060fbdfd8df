#include "sim/fuzz/zone_stage.h"

#include "sim/fuzz/timing_stage.h"
#include "sim/scenario/turnaround.h"

namespace fleetbrain::sim {
namespace {

// The earlier stages' faults stay valid: their brains and racks are those of zone 0.
class ZoneGenerator : private ScenarioDraft {
 public:
  explicit ZoneGenerator(const ScenarioDraft& draft) : ScenarioDraft(draft) {}

  void draw_stage() {
    if (draw_bernoulli(0.6)) {
      fill_home_zone();
    }
    const BrainSettings brains = scenario_.brains;
    add_zone({.brain_count = brains.count, .rack_count = brains.rack_count});
    if (scenario_.sites.size() > 1 && draw_bernoulli(0.6)) {
      scenario_.sites[1].home_zone = 1;
      add_zone(scenario_.zones.front());
    }
    first_region_ = static_cast<std::uint32_t>(scenario_.zones.size());
    for (std::uint32_t count = draw_integer(1, 2); count > 0; --count) {
      add_region();
    }
    const Duration max_turnaround =
        std::max(get_max_turnaround(scenario_), estimate_turnaround(scenario_));
    do {
      std::ranges::for_each(scenario_.zones, std::bind_front(&ZoneGenerator::draw_link, this));
    } while (estimate_turnaround(scenario_) > max_turnaround);
    for (std::uint32_t count = draw_integer(2, 8); count > 0; --count) {
      scenario_.faults.push_back(draw_fault());
    }
  }

 private:
  // Slows the policy while the home zone still carries the minimum rates, so that robots spill.
  void fill_home_zone() {
    Scenario slower = scenario_;
    Duration& batch_base = slower.policy.delay.batch_base;
    for (batch_base = 2 * batch_base + 1ms; has_feasible_timing(slower); batch_base *= 2) {
      scenario_.policy = slower.policy;
    }
  }

  void add_zone(ZoneSettings zone) {
    if (!scenario_.zones.empty()) {
      scenario_.brains.count += zone.brain_count;
      scenario_.brains.rack_count += zone.rack_count;
    }
    zone.name = "zone" + std::to_string(scenario_.zones.size());
    scenario_.zones.push_back(std::move(zone));
  }

  void add_region() {
    ZoneSettings zone{.brain_count = draw_integer(1, 3),
                      .worker_count = scenario_.brains.worker_count * draw_integer(1, 2),
                      .is_ephemeral = draw_bernoulli(0.7),
                      .start_delay = draw_choice<Duration>({0s, 500ms, 3s})};
    zone.rack_count = draw_integer(1, zone.brain_count);
    zone.max_brain_count = zone.is_ephemeral ? draw_choice({0, 1, 4}) : 0;
    add_zone(zone);
  }

  void draw_link(ZoneSettings& zone) {
    zone.wan = {.delay = draw_choice<Duration>({0ms, 0ms, 2ms, 10ms, 30ms}),
                .mbit_s = draw_choice({0.0, 1000.0}),
                .loss = draw_choice({0.0, 0.0, 0.005})};
  }

  Fault draw_fault() {
    using enum FaultKind;
    Fault fault{
        .at = draw_fault_time(),
        .kind = draw_choice({kWanOutage, kWanOutage, kWanDegrade, kWanDegrade, kBrainPreempt,
                             kBrainKill, kBrainJoin, kZoneStockout, kLoadChange}),
        .wifi = scenario_.wifi};
    const Duration length = draw_milliseconds(1, draw_choice({400, 1500, 6000}));
    const std::uint32_t last_zone = static_cast<std::uint32_t>(scenario_.zones.size()) - 1;
    const std::uint32_t region = draw_integer(first_region_, last_zone);
    if (is_wan_fault(fault)) {
      fault.zone = draw_integer(0, last_zone);
      fault.duration = length;
      fault.wan = fault.kind == kWanDegrade ? draw_overrides() : WanOverrides{};
    } else if (stops_processes(fault)) {
      fault.target = {.kind = TargetKind::kZone, .first = region, .count = draw_integer(0, 2)};
      fault.restart_after = fault.kind == kBrainKill ? std::optional(length) : std::nullopt;
      fault.notice = fault.kind == kBrainPreempt ? draw_choice<Duration>({0s, length}) : 0s;
    } else if (fault.kind == kLoadChange) {
      fault.factor = draw_choice({0.0, 0.5, 1.5});
      fault.ramp = draw_choice<Duration>({0s, length});
    } else {
      fault.zone = region;
      fault.count = fault.kind == kBrainJoin ? draw_integer(1, 3) : 0;
      fault.duration = fault.kind == kZoneStockout ? length : 0s;
    }
    return fault;
  }

  WanOverrides draw_overrides() {
    return draw_choice<WanOverrides>({{.delay = draw_choice<Duration>({40ms, 300ms})},
                                      {.mbit_s = draw_choice({0.02, 0.3})},
                                      {.loss = draw_choice({0.1, 0.3, 0.8})},
                                      {.max_packet_bytes = draw_choice({200U, 500U, 1000U})}});
  }

  std::uint32_t first_region_ = 0;
};

}  // namespace

void draw_zones(ScenarioDraft& draft) {
  // The other seeds have only task faults, under which the checker is stricter.
  if (draft.get_scenario().virtual_time.skips_infeasible_faults && draft.draw_bernoulli(0.12)) {
    ZoneGenerator(draft).draw_stage();
  }
}

}  // namespace fleetbrain::sim
