#pragma once

#include <deque>
#include <variant>

#include "raft/types.h"
#include "support/common/random.h"

namespace fleetbrain::raft {

// A state machine whose content is a hash of the entries applied to it.
struct MachineState {
  SnapshotMetadata metadata;
  std::uint64_t hash = 0;

  [[nodiscard]] LogIndex get_index() const { return metadata.position().index(); }
  void apply_entry(const Entry& entry);
};

struct DiskImage {
  HardState hard_state;
  LogPosition compacted;
  std::deque<Entry> entries;
  MachineState machine;

  DiskImage() = default;
  explicit DiskImage(const StoredState& state);
  [[nodiscard]] LogIndex get_last_index() const { return compacted.index + entries.size(); }
  [[nodiscard]] bool contains_entry(LogPosition position) const;
  // `snapshot` is used if write.snapshot is set.
  void apply_write(const Write& write, const MachineState& snapshot);
};

// A disk that completes changes in order, and keeps only a prefix of the unsynced ones in a crash.
class SimulatedDisk : public LogReader {
 public:
  void replace_image(DiskImage image);
  void submit_write(Write write, const MachineState& snapshot);
  void submit_machine_state(const MachineState& machine) { pending_changes_.emplace_back(machine); }
  void sync_through(WriteId write_id);
  void lose_power(Random& random);

  [[nodiscard]] StoredState get_stored_state() const;
  [[nodiscard]] const DiskImage& get_synced_image() const { return synced_image_; }
  // What the disk will hold when every submitted write is synced.
  [[nodiscard]] const DiskImage& get_submitted_image() const { return submitted_image_; }
  std::vector<Entry> read_entries(LogIndex first_index, LogIndex last_index,
                                  std::size_t max_bytes) override;

 private:
  struct PendingWrite {
    Write write;
    MachineState snapshot;
  };

  // Returns the id of the change if it is a Write, and otherwise 0.
  WriteId sync_next_change();

  DiskImage synced_image_;
  DiskImage submitted_image_;
  std::deque<std::variant<PendingWrite, MachineState>> pending_changes_;
};

}  // namespace fleetbrain::raft
