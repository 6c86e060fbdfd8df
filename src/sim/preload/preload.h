#pragma once

#include <cstdint>
#include <string>

#include "ledger/state/site_host.h"

namespace fleetbrain::sim {

// The id of the preloaded task whose pick has `sequence`, which counts from 1.
std::string get_preloaded_task_id(std::uint64_t sequence);

// Appends `pick_count` picked tasks to a site's history, with the records that real picks leave.
// They are spread over the year 2025. Equal arguments write equal values.
void preload_picks(StateStore& store, std::uint64_t pick_count,
                   std::string (*make_task_id)(std::uint64_t sequence) = get_preloaded_task_id);

}  // namespace fleetbrain::sim
