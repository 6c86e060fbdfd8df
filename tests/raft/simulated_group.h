#pragma once

#include <deque>
#include <functional>
#include <map>
#include <set>
#include <vector>

#include "raft/safety_checker.h"
#include "raft/simulated_member.h"

namespace fleetbrain::raft {

struct GroupSettings {
  std::uint64_t seed = 1;
  std::uint32_t voter_count = 3;
  std::uint32_t spare_count = 0;  // Members outside the first configuration, with empty disks.
  Options options;

  Duration min_delay = 200us;
  Duration max_delay = 500us;
  Duration min_sync_delay = 500us;
  Duration max_sync_delay = 1ms;
  double loss_probability = 0;
  double duplicate_probability = 0;
  double long_delay_probability = 0;  // Of up to 2 s.
  bool is_ordered = true;
  std::uint64_t retained_entry_count = 1'000'000;
};

// Runs Nodes on simulated disks and links in virtual time, under a SafetyChecker. The member at
// index i has the id i. No member runs until it is started.
class SimulatedGroup {
 public:
  explicit SimulatedGroup(const GroupSettings& group_settings);

  void start_member(SimulatedMember& member);
  void start_stopped_members();
  // Loses unsynced writes. If `closes_connections`, the others get handle_disconnection.
  void stop_member(SimulatedMember& member, bool closes_connections = false);
  void replace_disk(SimulatedMember& member, DiskImage image);
  void pause_member(SimulatedMember& member, Duration duration);
  void isolate_member(MemberId member_id);

  // Each returns false if the member is down or paused, or its Node refuses.
  bool propose_command(SimulatedMember& member, std::size_t count = 1);
  bool request_read(SimulatedMember& member);
  // Call it after any direct call to member.node.
  void process_output(SimulatedMember& member);

  void schedule_event(Duration delay, std::function<void()> action);
  // Returns false if the timeout passed first or the checker found a violation.
  bool run_until(const std::function<bool()>& predicate, Duration timeout);
  void run_for(Duration duration);

  [[nodiscard]] bool is_running(const SimulatedMember& member) const;
  // Returns the running, ready leader with the highest term, or nullptr.
  SimulatedMember* find_leader();
  // True if a leader has applied its whole log, and all members of its configuration have too.
  bool has_converged();
  [[nodiscard]] Status get_status(const SimulatedMember& member) const {
    return member.node->get_status(now);
  }
  [[nodiscard]] WallTime get_wall_time() const {
    return WallTime{1'800'000'000s + now.time_since_epoch()};
  }

  GroupSettings settings;
  BrainTime now{1s};
  Random random;
  std::deque<SimulatedMember> members;
  SafetyChecker checker{members};
  std::set<std::pair<MemberId, MemberId>> cut_links;  // Sender, receiver.
  // If set, a message is dropped unless this returns true.
  std::function<bool(const Message&)> message_filter;
  bool stops_at_violation = true;

  std::uint64_t obsolete_log_count = 0;
  std::uint64_t confirmed_read_count = 0;
  std::uint64_t installed_snapshot_count = 0;
  std::uint64_t message_count = 0;
  std::uint64_t write_count = 0;

 private:
  // Runs `action` in the member's current start, after any pause, and then processes its output.
  void schedule_input(SimulatedMember& member, BrainTime time, std::function<void()> action);
  void replace_obsolete_log(SimulatedMember& member);
  void schedule_timer(SimulatedMember& member);
  void send_message(const Message& message);
  void submit_write(SimulatedMember& member, Write write);
  void apply_entries(SimulatedMember& member, const std::vector<Entry>& entries);
  void finish_reads(SimulatedMember& member, const ReadResult& result);
  void transfer_snapshot(SimulatedMember& member, MemberId source_id);

  std::multimap<BrainTime, std::function<void()>> events_;
  std::map<std::pair<MemberId, MemberId>, BrainTime> last_arrival_times_;
  std::uint64_t command_count_ = 0;
};

}  // namespace fleetbrain::raft
