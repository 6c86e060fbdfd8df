#pragma once

#include <map>
#include <string>

#include "sim/checker/availability.h"

namespace fleetbrain::sim {

// The run as each pool's robots see it: with that pool's rates, horizon and brains.
class PoolContexts {
 public:
  // `context` is that of the default pool, and must outlive the object.
  explicit PoolContexts(const RunContext& context) : context_(context), availability_(context) {
    for (const PoolSettings& pool : context.scenario->pools) {
      named_pools_.try_emplace(pool.name, context, pool.name);
    }
  }

  [[nodiscard]] const RunContext& get_context(const std::string& pool) const {
    return pool.empty() ? context_ : named_pools_.at(pool).context;
  }
  [[nodiscard]] const Availability& get_availability(const std::string& pool) const {
    return pool.empty() ? availability_ : named_pools_.at(pool).availability;
  }
  // Of all pools.
  [[nodiscard]] double get_chunk_capacity(const Interval& interval) const {
    double chunk_count = availability_.get_chunk_capacity(interval);
    for (const auto& [name, pool] : named_pools_) {
      chunk_count += pool.availability.get_chunk_capacity(interval);
    }
    return chunk_count;
  }

 private:
  struct NamedPool {
    NamedPool(const RunContext& run_context, const std::string& name)
        : scenario(select_pool(*run_context.scenario, name)),
          context([&] {
            RunContext selected = run_context;
            selected.scenario = &scenario;
            selected.pool = name;
            return selected;
          }()),
          availability(context) {}

    Scenario scenario;
    RunContext context;
    Availability availability;
  };

  const RunContext& context_;
  Availability availability_;
  std::map<std::string, NamedPool> named_pools_;
};

}  // namespace fleetbrain::sim
