#include "ledger/ledger_fixture.h"

namespace fleetbrain {
namespace {

using testing::SizeIs;

class PromptTest : public LedgerFixture {
 protected:
  void SetUp() override {
    LedgerFixture::SetUp();
    site.advance_time(kSilenceDuration);
    for (ScriptedRobot* arm : {&other_robot, &robot}) {
      arm->forwarding_brain_id = 0;
      arm->take_task();
      site.advance_time(100ms);
    }
  }
  void add_idle_robots(std::uint32_t robot_count) {
    for (std::uint32_t robot_id = 10; robot_id < 10 + robot_count; ++robot_id) {
      ScriptedRobot arm(site, robot_id);
      arm.forwarding_brain_id = 0;
      arm.boot_robot();
      arm.take_task();
    }
  }
};

TEST_F(PromptTest, OneTaskCausesOnePrompt) {
  EXPECT_THAT(site.prompted_robot_ids, IsEmpty());
  submit_task("a");
  EXPECT_THAT(site.prompted_robot_ids, ElementsAre(1));
  site.advance_time(200ms);
  EXPECT_EQ(robot.take_task().task_id(), "a");
  site.advance_time(2s);
  EXPECT_THAT(site.prompted_robot_ids, ElementsAre(1));
}

TEST_F(PromptTest, UnansweredPromptMovesToAnotherRobotAndIsNotRepeated) {
  submit_task("a");
  site.advance_time(10s);
  EXPECT_THAT(site.prompted_robot_ids, ElementsAre(1, 2));
}

TEST_F(PromptTest, RobotThatAcceptsNoTaskIsNotPrompted) {
  robot.state.set_accepts_task(false);
  robot.send_sync();
  submit_task("a");
  EXPECT_THAT(site.prompted_robot_ids, ElementsAre(2));
}

TEST_F(PromptTest, RetryPromptsAnUntriedRobotAfterItsBackoff) {
  submit_task("a");
  robot.report_outcome(robot.start_task(), Outcome::KIND_FAILED);
  site.advance_time(900ms);
  EXPECT_THAT(site.prompted_robot_ids, ElementsAre(1));
  site.advance_time(1s);
  EXPECT_THAT(site.prompted_robot_ids, ElementsAre(1, 2));
}

TEST_F(PromptTest, LargeFleetIsPromptedOnlyForPinnedTasksAndAtABoundedRate) {
  add_idle_robots(100);
  submit_task("shared");
  EXPECT_THAT(site.prompted_robot_ids, IsEmpty());
  for (std::uint32_t robot_id = 10; robot_id < 30; ++robot_id) {
    submit_task("t" + std::to_string(robot_id), {.robot_id = robot_id});
  }
  site.advance_time(50ms);
  EXPECT_THAT(site.prompted_robot_ids, SizeIs(4));
}

}  // namespace
}  // namespace fleetbrain
