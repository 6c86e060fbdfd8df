#include "sim/fuzz/operator_faults.h"

#include <algorithm>

#include "sim/world/fault_plan.h"

namespace fleetbrain::sim {
namespace {

using enum FaultKind;

// The result is valid until the next fault is added.
Fault& add_fault(ScenarioDraft& draft, FaultKind kind) {
  Scenario& scenario = draft.get_scenario();
  Fault fault{.at = draft.draw_fault_time(), .kind = kind, .wifi = scenario.wifi};
  if (targets_brains(fault)) {
    fault.target = draft.draw_target(kind);
  } else {
    fault.site = draft.draw_integer(0, scenario.sites.size() - 1);
  }
  return scenario.faults.emplace_back(fault);
}

Duration draw_outage(ScenarioDraft& draft) {
  return draft.draw_milliseconds(1, draft.draw_choice({30, 1500, 4000}));
}

void draw_member_change(ScenarioDraft& draft) {
  const BrainSettings& brains = draft.get_scenario().brains;
  const std::uint32_t count =
      draft.draw_choice({brains.replica_count, draft.draw_integer(1, brains.count)});
  add_fault(draft, kMemberChange).count = count;
}

void draw_backup(ScenarioDraft& draft) { add_fault(draft, kLedgerBackup); }

// One backup is restored once or twice.
void draw_restores(ScenarioDraft& draft) {
  const Fault backup = add_fault(draft, kLedgerBackup);
  for (int count = draft.draw_choice({1, 1, 2}); count > 0; --count) {
    Fault& restore =
        add_fault(draft, draft.draw_choice({kLedgerRestore, kLedgerRestore, kReplicaRestore}));
    restore.site = backup.site;
    restore.at =
        std::min(backup.at + draft.draw_milliseconds(0, 6000), draft.get_scenario().duration);
    restore.duration = draw_outage(draft);
  }
}

void draw_forced_recovery(ScenarioDraft& draft) {
  Fault& fault = add_fault(draft, kForcedRecovery);
  fault.count = draft.draw_integer(1, std::max(1U, draft.get_scenario().brains.replica_count / 2));
  fault.duration = draw_outage(draft);
}

void draw_member_loss(ScenarioDraft& draft) {
  Fault& fault = add_fault(draft, kMemberLoss);
  fault.count = draft.draw_choice({1U, 1U, 2U});
  fault.duration = draw_outage(draft);
}

void draw_cancellations(ScenarioDraft& draft) {
  Fault& fault = add_fault(draft, kTaskCancel);
  fault.count = draft.draw_integer(1, 10);
}

// A long permit that a silent robot holds is followed by a short one under another leader.
void draw_config_change(ScenarioDraft& draft) {
  Scenario& scenario = draft.get_scenario();
  for (const bool is_initial : {true, false}) {
    Fault& fault = add_fault(draft, kConfigChange);
    if (is_initial || draft.draw_bernoulli(0.5)) {
      fault.target = {.last = scenario.brains.count - 1};
    }
    fault.at = is_initial ? 0s : fault.at;
    fault.tasks.permit_duration = is_initial ? draft.draw_choice<Duration>({2s, 30s, 30s})
                                             : draft.draw_choice<Duration>({1s, 1s, 2s, 20s});
    fault.tasks.max_attempts = draft.draw_choice({1, 3, 5});
  }
  Fault& outage = add_fault(draft, kApOutage);
  outage.duration = draft.draw_milliseconds(1000, 15'000);
}

void draw_revocation(ScenarioDraft& draft) {
  Fault& fault = add_fault(draft, kRobotRevoke);
  fault.duration = draft.draw_milliseconds(1, draft.draw_choice({400, 4000, 15'000}));
  if (!plan_fault_robots(draft.get_scenario())) {
    draft.get_scenario().faults.pop_back();
  }
}

}  // namespace

void complete_upgrades(Scenario& scenario) {
  for (std::uint32_t brain = 0; brain < scenario.virtual_time.outdated_brain_count; ++brain) {
    if (std::ranges::none_of(scenario.faults, [&](const Fault& fault) {
          return fault.is_upgrade && fault.target.first <= brain && brain <= fault.target.last;
        })) {
      scenario.faults.push_back({.at = scenario.duration,
                                 .kind = kBrainKill,
                                 .target = {.first = brain, .last = brain},
                                 .restart_after = 1ms,
                                 .is_upgrade = true,
                                 .wifi = scenario.wifi});
    }
  }
}

void draw_operator_faults(ScenarioDraft& draft) {
  // These seeds keep the long periods with a quorum in which P4 is checked most strictly.
  if (draft.draw_bernoulli(0.4)) {
    return;
  }
  draft.get_scenario().virtual_time.resolves_doubts = draft.draw_bernoulli(0.7);
  for (const auto draw_fault :
       {draw_member_change, draw_member_change, draw_backup, draw_restores, draw_forced_recovery,
        draw_config_change, draw_revocation, draw_member_loss, draw_cancellations}) {
    const int count = draft.draw_bernoulli(0.25) ? draft.draw_choice({1, 1, 2, 3}) : 0;
    for (int index = 0; index < count; ++index) {
      draw_fault(draft);
    }
  }
  complete_upgrades(draft.get_scenario());
}

}  // namespace fleetbrain::sim
