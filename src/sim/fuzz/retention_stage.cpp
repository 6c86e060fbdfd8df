#include "sim/fuzz/retention_stage.h"

#include <algorithm>

#include "sim/fuzz/operator_faults.h"
#include "sim/world/fault_plan.h"

namespace fleetbrain::sim {
namespace {

using enum FaultKind;

// Appends procedures of one site, each some time after the previous one.
class ProcedureSequence {
 public:
  explicit ProcedureSequence(ScenarioDraft& draft)
      : draft_(draft),
        scenario_(draft.get_scenario()),
        site_(draft.draw_integer(0, scenario_.sites.size() - 1)) {}

  // The result is valid until the next fault is added.
  Fault& append_fault(FaultKind kind) {
    time_ += draft_.draw_milliseconds(0, draft_.draw_choice({300, 4000, 8000}));
    return scenario_.faults.emplace_back(
        Fault{.at = time_, .kind = kind, .site = site_, .wifi = scenario_.wifi});
  }

  void append_archive() {
    // With a retention of one day, a task expires after one or two of these, or not at all.
    append_fault(kLedgerArchive).offset = draft_.draw_choice<Duration>({0h, 15h, 48h, 48h, 48h});
    if (draft_.draw_bernoulli(0.7)) {
      append_id_reuse();
    }
  }

  void append_id_reuse() { append_fault(kIdReuse).count = draft_.draw_integer(1, 6); }

  void append_reset() {
    if (draft_.draw_bernoulli(0.4)) {
      append_robot_outage(draft_.draw_milliseconds(1000, 50'000));
    }
    const FaultKind kind =
        has_reset_ && draft_.draw_bernoulli(0.5)
            ? kLedgerReinstate
            : draft_.draw_choice({kLedgerRestore, kLedgerRestore, kForcedRecovery});
    Fault& fault = append_fault(kind);
    fault.duration = draft_.draw_milliseconds(1, 1500);
    if (kind == kForcedRecovery) {
      fault.count = draft_.draw_integer(1, std::max(1U, scenario_.brains.replica_count / 2));
    }
    has_reset_ = true;
    // Tasks run again only after the resumption.
    time_ += draft_.draw_choice<Duration>({0s, 10s});
  }

  // A robot reports its erased picks after their tasks have been purged and submitted again.
  void append_late_report() {
    time_ += 5s;
    append_robot_outage(60s);
    append_fault(kLedgerRestore).duration = 1s;
    has_reset_ = true;
    time_ += 20s;
    append_fault(kLedgerArchive).offset = 48h;
    append_fault(kIdReuse).count = 30;
  }

  [[nodiscard]] Duration get_time() const { return time_; }

 private:
  // The robot reports its picks only after the next few procedures.
  void append_robot_outage(Duration duration) {
    Fault& fault = append_fault(kRobotRestart);
    fault.count = 1;
    fault.duration = duration;
    if (!plan_fault_robots(scenario_)) {
      scenario_.faults.pop_back();
    }
  }

  ScenarioDraft& draft_;
  Scenario& scenario_;
  std::uint32_t site_;
  Duration time_{};
  bool has_reset_ = false;
};

}  // namespace

void draw_retention(ScenarioDraft& draft) {
  Scenario& scenario = draft.get_scenario();
  if (!draft.draw_bernoulli(0.1)) {
    return;
  }
  scenario.virtual_time.retention_days = 1;
  scenario.tasks.preloaded_picks = 0;
  scenario.virtual_time.skips_infeasible_faults = true;
  const std::size_t earlier_fault_count = scenario.faults.size();
  ProcedureSequence sequence(draft);
  sequence.append_fault(kLedgerBackup);
  const bool has_late_report = draft.draw_bernoulli(0.1);
  if (has_late_report) {
    sequence.append_late_report();
  }
  for (std::uint32_t count = has_late_report ? draft.draw_integer(0, 2) : draft.draw_integer(2, 7);
       count > 0; --count) {
    const std::uint32_t choice = draft.draw_integer(0, 9);
    if (choice < 4) {
      sequence.append_archive();
    } else if (choice < 8) {
      sequence.append_reset();
    } else if (choice == 8) {
      sequence.append_id_reuse();
    } else {
      sequence.append_fault(kLedgerBackup);
    }
  }
  // The faults of the earlier stages move together, to any part of the longer run.
  const Duration extension = std::max<Duration>(sequence.get_time() + 2s - scenario.duration, 0s);
  const Duration shift = draft.draw_milliseconds(0, static_cast<std::uint32_t>(extension / 1ms));
  const std::vector<Fault> unshifted_faults = scenario.faults;
  for (std::size_t index = 0; index < earlier_fault_count; ++index) {
    scenario.faults[index].at += shift;
  }
  scenario.duration += extension;
  // The shift can make two faults need the same robot.
  if (!plan_fault_robots(scenario)) {
    scenario.faults = unshifted_faults;
  }
  complete_upgrades(scenario);
}

}  // namespace fleetbrain::sim
