#include "raft/follower.h"

#include <gtest/gtest.h>

#include "raft/node.h"

namespace fleetbrain::raft {
namespace {

struct EmptyLogReader : LogReader {
  std::vector<Entry> read_entries(LogIndex, LogIndex, std::size_t) override { return {}; }
};

class FollowerTest : public testing::Test {
 protected:
  // Appends `entry_count` entries after the bootstrap position, syncs them, and returns the
  // match_index of the reply.
  LogIndex append_entries(MemberId leader_id, Term term, int entry_count) {
    proto::RaftAppendRequest request;
    encode_position(stored_state_.compacted, *request.mutable_segment()->mutable_previous());
    for (int count = 0; count < entry_count; ++count) {
      Entry& entry = *request.mutable_segment()->add_entries();
      entry.set_term(term);
      entry.set_index(stored_state_.last_index + 1 + count);
    }
    state_.edit_hard_state().set_term(term);
    Follower follower(state_, leader_id);
    follower.handle_append_request(request);
    Output output;
    state_.drain_output({}, output);
    state_.complete_writes({}, state_.get_barrier_write_id());
    follower.flush_reply();
    state_.drain_output({}, output);
    return output.messages.at(0).append_reply().match_index();
  }

 private:
  EmptyLogReader log_reader_;
  StoredState stored_state_ = make_bootstrap_state({MemberId{0}, MemberId{1}, MemberId{2}});
  MemberState state_{{.member_id = MemberId{0}}, stored_state_, log_reader_, Random(1, 1)};
};

TEST_F(FollowerTest, DoesNotAcknowledgeTheEntriesOfAnEarlierLeader) {
  EXPECT_EQ(append_entries(MemberId{1}, /*term=*/2, /*entry_count=*/2), 3U);
  EXPECT_EQ(append_entries(MemberId{2}, /*term=*/3, /*entry_count=*/0), 1U);
}

}  // namespace
}  // namespace fleetbrain::raft
