#include "ledger/leader/pool_check.h"

#include <fmt/format.h>

namespace fleetbrain {

Result<> check_boot_pool(const LeaderContext& context, std::string_view pool) {
  if (!context.config->has_pool(pool)) {
    std::string names;
    for (const PoolConfig& other : context.config->list_pools()) {
      names += (names.empty() ? "" : ", ") + other.name;
    }
    // The precision keeps the reply within one packet.
    return Error{fmt::format("pool={} is unknown; the cluster has {:.400}", pool, names)};
  }
  if (context.config->count_brains(pool) == 0) {
    return Error{fmt::format(R"(pool={0} is empty: no [[brains]] table has pool = "{0}")", pool)};
  }
  if (pool != kDefaultName && context.commands.get_ledger_version() < kLedgerVersion3) {
    return Error{
        fmt::format("pool={} needs ledger_version=3; upgrade every replica of the site", pool)};
  }
  return {};
}

}  // namespace fleetbrain
