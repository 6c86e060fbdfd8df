#include "raft/simulated_disk.h"

#include "support/common/check.h"

namespace fleetbrain::raft {

void MachineState::apply_entry(const Entry& entry) {
  CHECK(entry.index() == get_index() + 1);
  encode_position({entry.term(), entry.index()}, *metadata.mutable_position());
  if (entry.has_configuration()) {
    *metadata.mutable_configuration() = entry.configuration();
  }
  hash = Random(hash + entry.term(), std::hash<std::string>{}(entry.command()))();
}

DiskImage::DiskImage(const StoredState& state)
    : hard_state(state.hard_state), compacted(state.compacted), machine{state.applied} {}

bool DiskImage::contains_entry(LogPosition position) const {
  return position.index <= compacted.index ||
         (position.index <= get_last_index() &&
          entries[position.index - compacted.index - 1].term() == position.term);
}

void DiskImage::apply_write(const Write& write, const MachineState& snapshot) {
  if (write.snapshot) {
    CHECK(write.hard_state.has_value());
    machine = snapshot;
    compacted = decode_position(write.snapshot->position());
    entries.clear();
  }
  if (write.hard_state) {
    hard_state = *write.hard_state;
  }
  if (write.truncation_index) {
    CHECK(*write.truncation_index > compacted.index && *write.truncation_index <= get_last_index());
    entries.resize(*write.truncation_index - compacted.index - 1);
  }
  for (const Entry& entry : write.entries) {
    CHECK(entry.index() == get_last_index() + 1);
    entries.push_back(entry);
  }
  if (write.compacted) {
    CHECK(contains_entry(*write.compacted));
    while (!entries.empty() && entries.front().index() <= write.compacted->index) {
      entries.pop_front();
    }
    compacted = *write.compacted;
  }
}

void SimulatedDisk::replace_image(DiskImage image) {
  pending_changes_.clear();
  submitted_image_ = image;
  synced_image_ = std::move(image);
}

void SimulatedDisk::submit_write(Write write, const MachineState& snapshot) {
  submitted_image_.apply_write(write, snapshot);
  pending_changes_.emplace_back(PendingWrite{std::move(write), snapshot});
}

WriteId SimulatedDisk::sync_next_change() {
  WriteId write_id = 0;
  if (const auto* pending = std::get_if<PendingWrite>(&pending_changes_.front())) {
    synced_image_.apply_write(pending->write, pending->snapshot);
    write_id = pending->write.id;
  } else {
    synced_image_.machine = std::get<MachineState>(pending_changes_.front());
  }
  pending_changes_.pop_front();
  return write_id;
}

void SimulatedDisk::sync_through(WriteId write_id) {
  while (sync_next_change() != write_id) {
  }
}

void SimulatedDisk::lose_power(Random& random) {
  for (auto kept_count = random.draw_index(pending_changes_.size() + 1); kept_count > 0;
       --kept_count) {
    sync_next_change();
  }
  replace_image(synced_image_);
}

StoredState SimulatedDisk::get_stored_state() const {
  return {.hard_state = synced_image_.hard_state,
          .compacted = synced_image_.compacted,
          .last_index = synced_image_.get_last_index(),
          .applied = synced_image_.machine.metadata};
}

std::vector<Entry> SimulatedDisk::read_entries(LogIndex first_index, LogIndex last_index,
                                               std::size_t max_bytes) {
  const DiskImage& image = synced_image_;
  CHECK(first_index > image.compacted.index && first_index <= last_index &&
        last_index <= image.get_last_index());
  std::vector<Entry> entries;
  std::size_t byte_count = 0;
  for (LogIndex index = first_index; index <= last_index && byte_count < max_bytes; ++index) {
    byte_count +=
        entries.emplace_back(image.entries[index - image.compacted.index - 1]).ByteSizeLong();
  }
  return entries;
}

}  // namespace fleetbrain::raft
