#include "robot/robot_fixture.h"

namespace fleetbrain {
namespace {

RobotOptions make_long_horizon_options() {
  RobotOptions options = make_test_options();
  options.horizon = 1s;
  return options;
}

// The owner's requests overlap, so the next one is unanswered when its offer of a move arrives.
class ResultTrackerTest : public testing::Test {
 protected:
  virtual Duration get_hold_time() const { return 130ms; }

  void SetUp() override {
    for (; owner.hold_time < get_hold_time(); owner.hold_time += 10ms) {
      cluster.run_for(300ms);
    }
    cluster.run_for(1s);
    EXPECT_EQ(cluster.get_status().owner_id, BrainId{0});
    deliver_request();
    owner.schedule.set_handover(proto::RequestSchedule::HANDOVER_IF_CAPACITY);
    deliver_request();
  }

  void deliver_request() {
    const std::uint64_t sequence = owner.sequence;
    cluster.run_until([&] { return owner.sequence > sequence; });
  }

  // Returns the last request to the owner, and the first one to the standby.
  std::pair<SentMessage, SentMessage> run_move() {
    cluster.run_for(1s);
    const std::vector<SentMessage> requests = cluster.find_messages(kRequestCase);
    const auto index = static_cast<std::size_t>(
        std::ranges::find(requests, 1, &SentMessage::brain_index) - requests.begin());
    return {requests.at(index - 1), requests.at(index)};
  }

  ScriptedCluster cluster{make_long_horizon_options()};
  ScriptedBrain& owner = cluster.brains[0];
};

TEST_F(ResultTrackerTest, FirstRequestAfterAMoveAwaitsThePreviousOwnersChunk) {
  const auto [last, first] = run_move();
  EXPECT_EQ(first.time - last.time, owner.hold_time + 2 * cluster.link_delay);
  EXPECT_FALSE(first.message.chunk_request().has_overdue_result());
  EXPECT_EQ(cluster.count_fallback_ticks(first.time - 1s), 0);
}

TEST_F(ResultTrackerTest, PreviousOwnersFailureReachesTheNextOwner) {
  owner.modify_reply = [](const auto& /*request*/, auto& response) {
    refuse_request(response, proto::GoLocal::REASON_POLICY_FAILURE);
    response.mutable_go_local()->mutable_schedule()->set_trial_count(8);
  };
  EXPECT_EQ(run_move().second.message.chunk_request().trial_count(), 8);
}

TEST_F(ResultTrackerTest, OverdueResultAsksForATrial) {
  owner.replies_to_requests = false;
  EXPECT_TRUE(run_move().second.message.chunk_request().has_overdue_result());
  EXPECT_FALSE(
      cluster.find_messages(kRequestCase).back().message.chunk_request().has_overdue_result());
}

class SlowResultTrackerTest : public ResultTrackerTest {
  Duration get_hold_time() const override { return 300ms; }
};

TEST_F(SlowResultTrackerTest, AsksForNoTrialIfTheHorizonCannotFitOne) {
  owner.replies_to_requests = false;
  EXPECT_FALSE(run_move().second.message.chunk_request().has_overdue_result());
}

}  // namespace
}  // namespace fleetbrain
