#pragma once

#include <cstdint>
#include <string>

namespace fleetbrain::raft {

struct ScheduleResult {
  std::string failure;  // Empty if the run was safe and the group converged after the faults.
  std::uint64_t applied_index = 0;
  std::uint64_t confirmed_read_count = 0;
  std::uint64_t installed_snapshot_count = 0;
  std::uint64_t message_count = 0;
};

// Draws a group, a workload and faults from `seed`, and runs them. At most a minority of the
// members has lost its state at any time; nothing else is limited.
ScheduleResult run_random_schedule(std::uint64_t seed, bool starts_with_one_voter = false);

}  // namespace fleetbrain::raft
