#include <gmock/gmock.h>

#include "raft/configuration.h"
#include "raft/scripted_node.h"

namespace fleetbrain::raft {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;

// The parameter selects the cause: other voters, or another generation.
class ObsoleteLeaderTest : public ScriptedNodeTest, public testing::WithParamInterface<bool> {
 protected:
  Message make_superseding_message() {
    Message message = make_message(7);
    *message.mutable_configuration() =
        make_next_configuration(get_status().configuration, make_ids({7}), make_ids({7}));
    if (GetParam()) {
      message.set_term(get_first_term(1) + 1);
      encode_position(get_status().last_position,
                      *message.mutable_configuration()->mutable_origin());
      message.set_has_leader(true);
      message.mutable_history_reply()->set_incarnation(message.incarnations(0).number());
      message.mutable_history_reply()->set_is_from_leader(true);
    }
    return message;
  }

  void SetUp() override {
    node->set_wall_time(WallTime{100s});  // This quorum starts after generation 1.
    start_ready_leader();
  }
};

INSTANTIATE_TEST_SUITE_P(Causes, ObsoleteLeaderTest, testing::Bool());

TEST_P(ObsoleteLeaderTest, FailsItsReadsAndRefusesCommands) {
  const ReadId read_id = *node->request_read();
  deliver_message(make_superseding_message());
  ASSERT_TRUE(node->is_obsolete());
  EXPECT_THAT(read_results, ElementsAre(FieldsAre(read_id, false)));
  EXPECT_FALSE(node->propose_command("command"));
  EXPECT_EQ(node->get_next_deadline(), BrainTime::max());
}

TEST_P(ObsoleteLeaderTest, DoesNotRepeatThePreviousOutput) {
  Output output{.committed_entries = {Entry()}, .snapshot_source = MemberId{1}};
  node->handle_message(now, make_superseding_message());
  node->drain_output(now, output);
  EXPECT_TRUE(output.committed_entries.empty());
  EXPECT_FALSE(output.snapshot_source);
}

}  // namespace
}  // namespace fleetbrain::raft
