#include "sim/virtual/history_choice.h"

namespace fleetbrain::sim {
namespace {

bool has_suspended_replica(OperatorContext& context, SiteId site_id) {
  for (std::uint32_t brain = 0; brain < context.scenario.brains.count; ++brain) {
    if (LedgerProcess* process = context.ledger.find_process(brain)) {
      for (const ReplicaStatus& replica : process->get_node().get_status().replicas) {
        if (replica.site_id == site_id && replica.rival_id) {
          return true;
        }
      }
    }
  }
  return false;
}

}  // namespace

Procedure plan_history_choice(OperatorContext& context, std::uint32_t site) {
  Procedure procedure{context.wait_for(1s)};
  if (context.ledger.get_view().leaders[site] && has_suspended_replica(context, SiteId{site})) {
    const std::uint32_t generation = context.ledger.get_auditor().get_generation(SiteId{site});
    procedure.push_front(context.repeat_request(
        site,
        [generation] {
          return OperatorRequest{"/ledger/choose", {{"generation", generation}}};
        },
        [](const HttpResponse&) { return true; }));
  }
  return procedure;
}

}  // namespace fleetbrain::sim
