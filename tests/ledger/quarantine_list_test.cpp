#include "ledger/leader/quarantine_list.h"

#include <gtest/gtest.h>

#include <set>

#include "fixtures/site/memory_state_store.h"
#include "protocol/quarantine.h"

namespace fleetbrain {
namespace {

class QuarantineListTest : public testing::Test {
 protected:
  void report_quarantine(std::uint32_t robot_id, std::uint64_t sequence, std::uint32_t remaining_ms,
                         std::uint32_t duration_ms = 0) {
    proto::LoadReport report;
    proto::Quarantine& quarantine = *report.add_quarantines();
    quarantine.set_robot_id(robot_id);
    quarantine.set_sequence(sequence);
    quarantine.set_remaining_ms(remaining_ms);
    quarantine.set_duration_ms(duration_ms);
    send_report(report);
  }

  proto::LoadReportReply send_report(const proto::LoadReport& report = {}) {
    proto::LoadReportReply reply;
    MemoryStateStore store;
    list.exchange_quarantines(now, RobotRegistry(store), report, reply);
    return reply;
  }

  BrainTime now{100s};
  QuarantineList list;
};

TEST_F(QuarantineListTest, RelaysTheNewestQuarantineWithoutFurtherReports) {
  report_quarantine(3, /*sequence=*/20, 8000);
  report_quarantine(3, /*sequence=*/19, 60'000);
  now += 5s;
  EXPECT_EQ(send_report().quarantines().at(0).remaining_ms(), 3000);
  report_quarantine(3, /*sequence=*/20, 0);
  EXPECT_EQ(send_report().quarantines().at(0).remaining_ms(), 0);
  now += 5s;
  EXPECT_EQ(send_report().quarantines_size(), 0);
}

TEST_F(QuarantineListTest, ForgetsBrainsThatHaveStoppedReporting) {
  report_quarantine(3, /*sequence=*/20, 3'600'000);
  proto::LoadReport report;
  for (std::uint32_t brain_id = 1; brain_id <= 1000; ++brain_id) {
    now += 1s;
    report.set_brain_id(brain_id);
    ASSERT_EQ(send_report(report).quarantines_size(), 1);
  }
  EXPECT_LE(list.get_cursor_count(), 11);
}

TEST_F(QuarantineListTest, RelaysAClearanceAndAReleaseEndsTheDelays) {
  proto::LoadReport report;
  proto::Quarantine& quarantine = *report.add_quarantines();
  quarantine.set_sequence(20);
  quarantine.set_task_hash(compute_task_hash("a"));
  quarantine.set_recovery_ms(60'000);
  quarantine.add_failed_task_hashes(1);
  quarantine.add_failed_task_hashes(2);
  EXPECT_FALSE(send_report(report).quarantines().at(0).is_cleared());
  EXPECT_TRUE(list.is_task_delayed(now, "a") && list.is_robot_delayed(now, RobotId{0}));
  list.end_quarantine(now, RobotId{0});
  quarantine.set_is_cleared(true);
  EXPECT_TRUE(send_report(report).quarantines().at(0).is_cleared());
  EXPECT_FALSE(list.is_task_delayed(now, "a") || list.is_robot_delayed(now, RobotId{0}));
}

TEST_F(QuarantineListTest, EndReachesABrainThatWasCutOffAndSparesALaterQuarantine) {
  report_quarantine(3, /*sequence=*/20, 60'000);
  list.end_quarantine(now, RobotId{3});
  report_quarantine(3, /*sequence=*/20, 0);
  now += 30s;
  EXPECT_EQ(send_report().quarantines().at(0).remaining_ms(), 0);
  report_quarantine(3, /*sequence=*/20, 30'000);
  EXPECT_FALSE(list.is_quarantined(now, RobotId{3}));
  report_quarantine(3, /*sequence=*/21, 30'000);
  EXPECT_TRUE(list.is_quarantined(now, RobotId{3}));
}

TEST_F(QuarantineListTest, LongerDurationExtendsAQuarantineUnlessAnOperatorHasEndedIt) {
  report_quarantine(3, /*sequence=*/20, 2000, /*duration_ms=*/2000);
  report_quarantine(3, /*sequence=*/20, 7000, /*duration_ms=*/8000);
  report_quarantine(3, /*sequence=*/20, 2000, /*duration_ms=*/2000);
  EXPECT_EQ(send_report().quarantines().at(0).remaining_ms(), 7000);
  list.end_quarantine(now, RobotId{3});
  report_quarantine(3, /*sequence=*/20, 14'000, /*duration_ms=*/16'000);
  EXPECT_FALSE(list.is_quarantined(now, RobotId{3}));
}

TEST_F(QuarantineListTest, LongListTakesSeveralReplies) {
  for (std::uint32_t robot_id = 0; robot_id < 2 * QuarantineList::kMaxReplyCount; ++robot_id) {
    report_quarantine(robot_id, /*sequence=*/1, 8000);
  }
  std::set<std::uint32_t> robot_ids;
  for (std::size_t reply_count = 1; reply_count <= 2; ++reply_count) {
    const proto::LoadReportReply reply = send_report();
    for (const proto::Quarantine& quarantine : reply.quarantines()) {
      robot_ids.insert(quarantine.robot_id());
    }
    EXPECT_EQ(robot_ids.size(), reply_count * QuarantineList::kMaxReplyCount);
  }
}

}  // namespace
}  // namespace fleetbrain
