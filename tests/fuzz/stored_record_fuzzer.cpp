// What a damaged disk can hold: the robot's outcome journal, and a replica's store. A store may be
// refused with StorageFailure; nothing may crash.

#include <algorithm>
#include <string>
#include <tuple>

#include "fuzz/input_reader.h"
#include "ledger/replica/replica_store.h"
#include "raft/node.h"
#include "robot/picks/outcome_journal.h"
#include "sim/disk/memory_disk.h"
#include "support/common/check.h"

namespace fleetbrain {
namespace {

// An intact record survives any bytes around it.
void check_journal(InputReader& input) {
  proto::Outcome outcome;
  outcome.mutable_key()->set_task_id(std::string(input.read_string()));
  outcome.mutable_key()->set_attempt(input.read_byte());
  std::string journal(input.read_string());
  append_journal_record(outcome, journal);
  journal += input.get_remainder();
  CHECK(std::ranges::any_of(parse_journal(journal).outcomes, [&](const proto::Outcome& parsed) {
    return is_same_attempt(parsed.key(), outcome.key());
  }));
}

// A sole voter with four entries, which elects itself and reads them all.
void write_valid_store(ReplicaStore store, const SiteConfig& site) {
  const raft::StoredState state = raft::make_bootstrap_state(site.replicas);
  store.initialize_group(state, false);
  raft::Write write;
  for (raft::LogIndex index = 2; index <= 5; ++index) {
    raft::Entry& entry = write.entries.emplace_back();
    entry.set_index(index);
    entry.set_term(1);
    *entry.mutable_configuration() = state.applied.configuration();
  }
  store.store_write(write);
}

sim::DiskImage make_valid_image(const SiteConfig& site) {
  sim::MemoryDisk disk(1, {});
  write_valid_store(ReplicaStore(disk.open_store(site.id), site), site);
  disk.open_store(site.id)->sync_now();
  return disk.copy_durable_image();
}

void run_replica(ReplicaStore& store) {
  BrainTime now{1s};
  raft::Node node(now, {}, store.load_stored_state(), store, 1);
  raft::Output output;
  for (int step = 0; step < 12; ++step, now += 50ms) {
    node.handle_timeout(now);
    node.drain_output(now, output);
    if (output.write) {
      store.store_write(*output.write);
      node.handle_sync_completion(now, output.write->id);
    }
  }
  std::ignore = node.get_status(now);
}

void check_store(InputReader& input) {
  const SiteConfig site{.replicas = {BrainId{0}}};
  static const sim::DiskImage valid_image = make_valid_image(site);
  sim::DiskImage image = valid_image;
  sim::DiskImage::Table& table = image.tables[site.id];
  for (int change_count = input.read_byte() % 4; change_count > 0; --change_count) {
    const auto record = std::next(table.begin(), input.read_byte() % std::ssize(table));
    // Protobuf merges appended fields, so appending changes single values of a valid record.
    record->second.resize(input.read_byte() % 2 == 0 ? record->second.size() : 0);
    record->second += input.read_string();
  }
  sim::MemoryDisk disk(1, {});
  disk.restore_image(std::move(image));
  try {
    ReplicaStore store(disk.open_store(site.id), site);
    std::ignore = store.stage_records(input.get_remainder());
    run_replica(store);
  } catch (const StorageFailure& failure) {
    CHECK(failure.get_kind() != StorageFailure::Kind::kInputOutput);
  }
}

}  // namespace
}  // namespace fleetbrain

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  fleetbrain::InputReader input(data, size);
  if (input.read_byte() % 2 == 0) {
    fleetbrain::check_journal(input);
  } else {
    fleetbrain::check_store(input);
  }
  return 0;
}
