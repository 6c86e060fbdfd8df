#pragma once

#include <map>
#include <memory>

#include "raft/node.h"
#include "raft/simulated_disk.h"

namespace fleetbrain::raft {

// One process. Two of them have the same id while a second copy of a member runs.
struct SimulatedMember {
  MemberId id;
  SimulatedDisk disk;
  std::unique_ptr<Node> node;  // Null while the process is down.
  MachineState machine;
  // Set from the replacement of the disk until the node has recovered.
  bool has_lost_state = false;

  std::uint64_t start_count = 0;  // Voids the events of earlier starts.
  BrainTime resume_time;
  BrainTime timer_time = BrainTime::max();
  BrainTime disk_idle_time;
  Duration extra_sync_delay{};
  Duration wall_clock_offset{};
  bool is_receiving_snapshot = false;
  MachineState received_snapshot;

  LogIndex checked_commit_index = 0;
  // For each pending read, the highest index applied anywhere when it was requested.
  std::map<ReadId, LogIndex> pending_reads;
};

}  // namespace fleetbrain::raft
