#include "ledger/ledger_fixture.h"
#include "sim/preload/preload.h"

namespace fleetbrain {
namespace {

using HistoryTest = LedgerFixture;

TEST_F(HistoryTest, RestartAndPickCostDoNotGrowWithHistory) {
  checks_replay = false;
  std::vector<std::size_t> read_counts;
  for (const std::uint64_t pick_count : {10, 20'000}) {
    sim::preload_picks(site.store, pick_count);
    site.store.read_count = 0;
    site.crash_leader();
    submit_task(std::to_string(pick_count));
    robot.pick_task();
    read_counts.push_back(site.store.read_count);
  }
  EXPECT_LE(read_counts[1], read_counts[0] + 1);
  const std::string old_id = sim::get_preloaded_task_id(7);
  EXPECT_EQ(submit_task(old_id).state(), TASK_STATE_PICKED);
  EXPECT_EQ(get_task(old_id).pick_sequence(), 7);
  EXPECT_THAT(get_picked_ids(0, 20'010), ElementsAre(sim::get_preloaded_task_id(20'011), "20000"));
}

TEST_F(HistoryTest, PickLeavesTwoSmallRecords) {
  submit_task("first");
  robot.pick_task();
  const auto old_values = site.store.values;
  site.store.write_count = 0;
  submit_task("order-0123456789");
  robot.pick_task();
  EXPECT_EQ(site.store.write_count, 9);
  EXPECT_EQ(site.store.values.size(), old_values.size() + 2);
  std::size_t byte_count = 0;
  for (const auto& [key, value] : site.store.values) {
    byte_count += old_values.contains(key) ? 0 : key.size() + value.size();
  }
  proto::Task traces;
  *traces.mutable_traces() = get_task("order-0123456789").traces();
  EXPECT_LE(byte_count - traces.ByteSizeLong(), 80);
  EXPECT_LE(traces.ByteSizeLong(), 10);  // The robot has sent no part of its own.
}

TEST_F(HistoryTest, CountsPerDaySurviveAClockThatStepsBack) {
  int task_count = 0;
  for (const int day_change : {0, 1, -1, 2}) {
    site.wall_start += std::chrono::days(day_change);
    submit_task(std::to_string(task_count++));
    robot.pick_task();
  }
  submit_task("cancelled");
  cancel_task("cancelled");
  proto::LedgerRequest request;
  request.mutable_read_counts()->set_last_day(~0U);
  const proto::CountsReply counts = site.call_ledger(request).counts();
  ASSERT_EQ(counts.days_size(), 3);
  EXPECT_EQ(counts.days(0).picked_count(), 2);
  EXPECT_EQ(counts.days(1).picked_count(), 1);
  EXPECT_EQ(counts.days(2).submitted_count(), 2);
  EXPECT_EQ(counts.days(2).cancelled_count(), 1);
  request.mutable_read_counts()->set_first_day(counts.days(1).day());
  request.mutable_read_counts()->set_last_day(counts.days(1).day());
  EXPECT_EQ(site.call_ledger(request).counts().days_size(), 1);
}

}  // namespace
}  // namespace fleetbrain
