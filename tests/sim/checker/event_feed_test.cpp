#include "checker_fixture.h"

namespace fleetbrain::sim {
namespace {

class EventFeedCheckTest : public CheckerTest {
 protected:
  EventFeedCheckTest() {
    add_boot_until(10s);
    add_event(SubmitEvent{0s, 0, 10ms, "task-3", -1, SubmitResult::kCreated});
  }
  // The task ends failed after one confirmed retry.
  void add_feed(const std::vector<std::string>& types, std::uint64_t sequence = 1) {
    EventPageEvent page{.time = 9s, .is_final = true};
    for (const std::string& type : types) {
      page.entries.push_back({sequence++, type, "task-3"});
    }
    add_event(page);
    add_event(ResolveEvent{5s, 0, 10ms, "task-3", 3, kRetryResolution, 200});
    add_event(TaskReadEvent{8s, 0, 10ms, "task-3", TaskState::kFailed, true});
  }
};

TEST_F(EventFeedCheckTest, AcceptsACompleteFeed) {
  add_feed({"failed", "retried", "in_doubt", "requeued", "failed"});
  expect_no_violation();
}

TEST_F(EventFeedCheckTest, ReportsAGap) {
  add_feed({"failed", "retried", "failed"}, 2);
  expect_violation("event 2 follows event 0");
}

TEST_F(EventFeedCheckTest, ReportsAMissingFinalState) {
  add_feed({"attempt_failed"});
  expect_violation("was failed, and the event feed lacks");
}

TEST_F(EventFeedCheckTest, ReportsAnImpossibleOrder) {
  add_feed({"retried", "failed"});
  expect_violation("retried follows nothing");
}

TEST_F(EventFeedCheckTest, ReportsALostRetry) {
  add_feed({"failed"});
  expect_violation("retried 0 times");
}

TEST_F(EventFeedCheckTest, ReportsARepeatedRetry) {
  add_feed({"failed", "retried", "failed", "retried", "failed"});
  expect_violation("retried 2 times");
}

TEST_F(EventFeedCheckTest, ReportsAGraspInAnotherZone) {
  scenario.tasks.zone_count = scenario.sites.front().robot_count = 2;
  add_event(PickEvent{1s, 0, 0, "task-3", 1, PickStep::kFailedGrasp});
  expect_violation_among_others("P3.*requires zone=1");
}

}  // namespace
}  // namespace fleetbrain::sim
