#include "ledger/ledger_fixture.h"

namespace fleetbrain {
namespace {

class LinkFaultTest : public LedgerFixture {
 protected:
  // Returns whether the robot's status and its newest event then name the link.
  bool report_refusal(proto::GoLocal::Reason reason, proto::LinkDegradation degradation) {
    robot.state.set_control_state(proto::SyncRequest::CONTROL_STATE_REFUSED);
    robot.state.set_go_local_reason(reason);
    robot.state.mutable_link()->set_degradation(degradation);
    robot.send_sync();
    const proto::RobotStatus status = get_robot(1);
    EXPECT_EQ(status.events().rbegin()->is_link_fault(), status.is_link_fault());
    return status.is_link_fault();
  }
};

TEST_F(LinkFaultTest, TimelineNamesTheLinkOnlyForWhatCongestionCanCause) {
  using proto::GoLocal;
  EXPECT_FALSE(report_refusal(GoLocal::REASON_DEADLINE, proto::LINK_DEGRADATION_NONE));
  EXPECT_TRUE(report_refusal(GoLocal::REASON_DEADLINE, proto::LINK_DEGRADATION_ACTIVE_RATE));
  EXPECT_TRUE(report_refusal(GoLocal::REASON_UNSPECIFIED, proto::LINK_DEGRADATION_SHEDDING));
  EXPECT_FALSE(report_refusal(GoLocal::REASON_POLICY_FAILURE, proto::LINK_DEGRADATION_SHEDDING));
}

TEST_F(LinkFaultTest, StatusAndTimelineNameAPathFault) {
  robot.state.mutable_link()->set_path_fault(proto::PATH_FAULT_LOST_REQUESTS);
  EXPECT_FALSE(report_refusal(proto::GoLocal::REASON_UNSPECIFIED, proto::LINK_DEGRADATION_NONE));
  EXPECT_EQ(get_robot(1).path_fault(), proto::PATH_FAULT_LOST_REQUESTS);
  EXPECT_EQ(get_robot(1).events().rbegin()->path_fault(), proto::PATH_FAULT_LOST_REQUESTS);
  EXPECT_FALSE(report_refusal(proto::GoLocal::REASON_SHED, proto::LINK_DEGRADATION_NONE));
  EXPECT_EQ(get_robot(1).path_fault(), proto::PATH_FAULT_NONE);
}

}  // namespace
}  // namespace fleetbrain
