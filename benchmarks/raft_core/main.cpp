// Measures the CPU cost of the consensus core alone: a whole group on one thread, with serialized
// messages and disks that sync at once. Every member's applied commands are checked.

#include <fmt/core.h>

#include <ctime>
#include <deque>
#include <vector>

#include "raft/node.h"
#include "support/common/check.h"

namespace fleetbrain::raft {
namespace {

constexpr std::size_t kCommandBytes = 100;

std::string make_command(std::uint64_t number) {
  std::string command = std::to_string(number);
  command.resize(kCommandBytes, ' ');
  return command;
}

// No member lags, so every entry is served from the cache.
struct UnusedLogReader : LogReader {
  std::vector<Entry> read_entries(LogIndex /*first_index*/, LogIndex /*last_index*/,
                                  std::size_t /*max_bytes*/) override {
    fail_check("the benchmark reads no entry from disk", __FILE__, __LINE__);
  }
};

class Group {
 public:
  explicit Group(std::uint32_t member_count) : applied_counts_(member_count) {
    std::vector<MemberId> voters;
    for (std::uint32_t id = 0; id < member_count; ++id) {
      voters.push_back(MemberId{id});
    }
    for (const MemberId id : voters) {
      nodes_.emplace_back(now_, Options{.member_id = id}, make_bootstrap_state(voters), reader_,
                          id.value);
    }
    // The lowest id campaigns first.
    while (!nodes_[0].is_ready_leader()) {
      now_ += 1ms;
      nodes_[0].handle_timeout(now_);
      exchange_messages();
    }
  }

  void commit_batch(std::size_t entry_count) {
    for (; entry_count > 0; --entry_count) {
      CHECK(nodes_[0].propose_command(make_command(proposed_count_++)));
    }
    exchange_messages();
    CHECK(applied_counts_[0] == proposed_count_);
  }

 private:
  void exchange_messages() {
    for (bool has_work = true; has_work;) {
      has_work = false;
      for (std::size_t index = 0; index < nodes_.size(); ++index) {
        has_work |= process_output(index);
      }
    }
  }

  bool process_output(std::size_t index) {
    nodes_[index].drain_output(now_, output_);
    for (const Message& sent : output_.messages) {
      Message received;
      CHECK(received.ParseFromString(sent.SerializeAsString()));
      nodes_[sent.receiver_id()].handle_message(now_, std::move(received));
    }
    if (output_.write) {
      nodes_[index].handle_sync_completion(now_, output_.write->id);
    }
    for (const Entry& entry : output_.committed_entries) {
      CHECK(!entry.has_command() || entry.command() == make_command(applied_counts_[index]++));
    }
    return output_.write || !output_.messages.empty() || !output_.committed_entries.empty();
  }

  BrainTime now_{1s};
  UnusedLogReader reader_;
  std::deque<Node> nodes_;
  Output output_;
  std::vector<std::uint64_t> applied_counts_;
  std::uint64_t proposed_count_ = 0;
};

}  // namespace
}  // namespace fleetbrain::raft

int main() {
  constexpr std::size_t kEntryCount = 1 << 18;
  fmt::print("| members | entries per batch | entries per CPU second |\n|---|---|---|\n");
  for (const std::uint32_t member_count : {3, 5}) {
    for (const std::size_t batch_size : {1, 16, 256}) {
      fleetbrain::raft::Group group(member_count);
      const std::clock_t start_time = std::clock();
      for (std::size_t count = 0; count < kEntryCount; count += batch_size) {
        group.commit_batch(batch_size);
      }
      const double seconds = static_cast<double>(std::clock() - start_time) / CLOCKS_PER_SEC;
      fmt::print("| {} | {} | {:.0f} |\n", member_count, batch_size, kEntryCount / seconds);
    }
  }
}
