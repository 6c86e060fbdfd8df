#pragma once

#include <gtest/gtest.h>

#include <algorithm>
#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "raft/incarnation_vector.h"
#include "raft/member_ids.h"
#include "raft/node.h"
#include "raft/simulated_disk.h"
#include "support/common/check.h"

namespace fleetbrain::raft {

// Member 0 of five voters. The test composes every message of the other members, so it can reach
// orders of events that a random schedule rarely does.
class ScriptedNodeTest : public testing::Test {
 protected:
  ScriptedNodeTest() { start_node({}, make_bootstrap_state(make_ids({0, 1, 2, 3, 4}))); }

  void start_node(const Options& options, const StoredState& state) {
    disk.replace_image(DiskImage(state));
    restart_node(options);
  }

  void restart_node(const Options& options) {
    node = std::make_unique<Node>(now, options, disk.get_stored_state(), disk, ++random_seed_);
    node->set_external_records(records);
    process_output();
  }

  // Syncs each write at once, unless `is_disk_stalled`.
  void process_output() {
    Output output;
    for (bool has_synced = true; has_synced;) {
      node->drain_output(now, output);
      sent_messages.insert(sent_messages.end(), output.messages.begin(), output.messages.end());
      read_results.insert(read_results.end(), output.read_results.begin(),
                          output.read_results.end());
      snapshot_source = output.snapshot_source ? output.snapshot_source : snapshot_source;
      if (output.write) {
        is_disk_stalled |= stalls_write && stalls_write(*output.write);
        unsynced_write_id_ = output.write->id;
        const MachineState snapshot{output.write->snapshot.value_or(SnapshotMetadata())};
        disk.submit_write(*output.write, snapshot);
      }
      has_synced = unsynced_write_id_ != 0 && !is_disk_stalled;
      if (has_synced) {
        disk.sync_through(unsynced_write_id_);
        node->handle_sync_completion(now, std::exchange(unsynced_write_id_, 0));
      }
    }
  }

  void advance_time(Duration duration) {
    for (const BrainTime end_time = now + duration; now < end_time;) {
      now += 1ms;
      node->handle_timeout(now);
      process_output();
    }
  }

  // Returns a message without a body, in the node's term and for its current incarnation.
  Message make_message(std::uint32_t sender_id) {
    Message message;
    message.set_sender_id(sender_id);
    message.set_term(node->get_term());
    raise_incarnation(
        *message.mutable_incarnations(), MemberId{0},
        find_incarnation(disk.get_submitted_image().hard_state.incarnations(), MemberId{0}));
    raise_incarnation(*message.mutable_incarnations(), MemberId{sender_id},
                      1 + restart_counts_[sender_id]);
    return message;
  }

  void deliver_message(const Message& message) {
    node->handle_message(now, message);
    process_output();
  }

  void restart_peer(std::uint32_t member_id) {
    ++restart_counts_[member_id];
    deliver_message(make_message(member_id));
  }

  // The reply reports the node's own log.
  Message make_recovery_reply(std::uint32_t sender_id) {
    return make_recovery_reply(sender_id, get_status().last_position, get_status().configuration);
  }

  Message make_recovery_reply(std::uint32_t sender_id, LogPosition last_position,
                              const Configuration& configuration) {
    Message message = make_message(sender_id);
    proto::RaftRecoveryReply& reply = *message.mutable_recovery_reply();
    reply.set_nonce(list_sent(Message::kRecoveryRequest).back().recovery_request().nonce());
    reply.set_is_initialized(true);
    encode_position(last_position, *reply.mutable_last_position());
    *reply.mutable_configuration() = configuration;
    return message;
  }

  // Each first message of a peer restarts the recovery round.
  void introduce_peers(Term term) {
    for (const std::uint32_t sender_id : {1, 2, 3, 4}) {
      Message message = make_message(sender_id);
      message.set_term(term);
      deliver_message(message);
    }
  }

  void recover_node(Term term = 1) {
    introduce_peers(term);
    for (const std::uint32_t sender_id : {1, 2, 3}) {
      deliver_message(make_recovery_reply(sender_id));
    }
    CHECK(node->get_role() == Role::kFollower);
  }

  // Ends the recovery round with member 1 as the source of a log that ends at `position`.
  void recover_up_to(LogPosition position) {
    introduce_peers(position.term);
    const Message reply = make_recovery_reply(1, position, get_status().configuration);
    for (const Message& message : {reply, make_recovery_reply(2), make_recovery_reply(3)}) {
      deliver_message(message);
    }
  }

  // The reply extends the node's log by one entry.
  Message make_fetch_reply(std::uint32_t sender_id, LogPosition last_position) {
    Message message = make_message(sender_id);
    encode_position(last_position, *message.mutable_fetch_reply()->mutable_last_position());
    *message.mutable_fetch_reply()->mutable_segment() =
        make_append(sender_id, node->get_term(), get_status().last_position, /*entry_count=*/1)
            .append_request()
            .segment();
    return message;
  }

  Message make_vote(std::uint32_t sender_id, bool is_pre_vote = false) {
    Message message = make_message(sender_id);
    message.mutable_vote_reply()->set_is_pre_vote(is_pre_vote);
    return message;
  }

  void start_election() {
    Message message = make_message(1);
    message.mutable_timeout_now();
    deliver_message(message);
  }

  void elect_node() {
    start_election();
    deliver_message(make_vote(1));
    deliver_message(make_vote(2));
    CHECK(node->get_role() == Role::kLeader);
  }

  void start_ready_leader() {
    recover_node();
    elect_node();
    acknowledge_log({1, 2, 3, 4});
    CHECK(node->is_ready_leader());
  }

  // Returns whether the node grants its vote to a candidate with the same log.
  bool request_vote(std::uint32_t candidate_id, Term term, bool is_pre_vote = false) {
    Message message = make_message(candidate_id);
    message.set_term(term);
    message.mutable_vote_request()->set_is_pre_vote(is_pre_vote);
    encode_position(get_status().last_position,
                    *message.mutable_vote_request()->mutable_last_position());
    const std::size_t vote_count = list_sent(Message::kVoteReply).size();
    deliver_message(message);
    return list_sent(Message::kVoteReply).size() > vote_count;
  }

  // The request appends `entry_count` entries of `term` after `previous`.
  Message make_append(std::uint32_t leader_id, Term term, LogPosition previous,
                      LogIndex entry_count) {
    Message message = make_message(leader_id);
    message.set_term(term);
    auto& segment = *message.mutable_append_request()->mutable_segment();
    encode_position(previous, *segment.mutable_previous());
    for (LogIndex offset = 1; offset <= entry_count; ++offset) {
      Entry& entry = *segment.add_entries();
      entry.set_term(term);
      entry.set_index(previous.index + offset);
    }
    return message;
  }

  // Member 1 sends the entry as the leader of a new term.
  void append_configuration(const Configuration& configuration, bool is_committed) {
    const LogPosition previous = get_status().last_position;
    Message message = make_append(1, node->get_term() + 1, previous, /*entry_count=*/1);
    proto::RaftAppendRequest& request = *message.mutable_append_request();
    *request.mutable_segment()->mutable_entries(0)->mutable_configuration() = configuration;
    request.set_commit_index(is_committed ? previous.index + 1 : 0);
    deliver_message(message);
  }

  // The reply accepts the newest request and the leader's whole log.
  Message make_acknowledgement(std::uint32_t sender_id) {
    Message message = make_message(sender_id);
    proto::RaftAppendReply& reply = *message.mutable_append_reply();
    reply.set_sequence(list_sent(Message::kAppendRequest).back().append_request().sequence());
    reply.set_match_index(get_status().last_position.index);
    return message;
  }

  void acknowledge_log(std::initializer_list<std::uint32_t> sender_ids) {
    for (const std::uint32_t sender_id : sender_ids) {
      deliver_message(make_acknowledgement(sender_id));
    }
  }

  // `configuration` defaults to the node's.
  bool install_snapshot(LogPosition position,
                        const std::optional<Configuration>& configuration = std::nullopt) {
    SnapshotMetadata metadata;
    encode_position(position, *metadata.mutable_position());
    *metadata.mutable_configuration() = configuration.value_or(get_status().configuration);
    const bool is_installed = node->install_snapshot(now, metadata);
    process_output();
    return is_installed;
  }

  [[nodiscard]] std::vector<Message> list_sent(Message::BodyCase body_case) const {
    std::vector<Message> messages;
    std::ranges::copy_if(sent_messages, std::back_inserter(messages),
                         [&](const Message& message) { return message.body_case() == body_case; });
    return messages;
  }

  [[nodiscard]] Status get_status() const { return node->get_status(now); }

  BrainTime now{1s};
  SimulatedDisk disk;
  ExternalRecords records;  // For the next start.
  std::unique_ptr<Node> node;
  bool is_disk_stalled = false;
  std::function<bool(const Write&)> stalls_write;  // True sets is_disk_stalled.
  std::optional<MemberId> snapshot_source;
  std::vector<Message> sent_messages;
  std::vector<ReadResult> read_results;

 private:
  std::map<std::uint32_t, std::uint64_t> restart_counts_;
  WriteId unsynced_write_id_ = 0;
  std::uint64_t random_seed_ = 0;
};

}  // namespace fleetbrain::raft
