#include "ledger/ledger_fixture.h"

namespace fleetbrain {
namespace {

using testing::Property;
using LocalCountsTest = LedgerFixture;

TEST_F(LocalCountsTest, EachTransitionCountsAtItsOwnTimeAfterAClockStep) {
  const WallTime midnight = site.wall_start;
  int task_count = 0;
  for (const std::chrono::hours hour : {10h, 19h, 10h, 11h, 30h, 2h, 19h, 20h}) {
    site.wall_start = midnight + hour;
    submit_task(std::to_string(++task_count));
    robot.pick_task();
  }
  proto::LedgerRequest request;
  request.mutable_read_counts()->set_last_day(100'000);
  request.mutable_read_counts()->add_time_zone()->set_offset_s(9 * 3600);
  EXPECT_THAT(site.call_ledger(request).counts().days(),
              ElementsAre(Property(&proto::DayCounts::picked_count, 4),
                          Property(&proto::DayCounts::picked_count, 4)));

  request.mutable_get_site_status()->set_sample_count(1);
  const LedgerResponse response = site.call_ledger(request);
  std::map<std::int64_t, std::uint64_t> hourly_counts;
  for (const proto::HourCounts& counts : response.site_status().hours()) {
    if (counts.pick_count() != 0) {
      hourly_counts[counts.start_time_ms() * 1ms / 1h % 24] = counts.pick_count();
    }
  }
  EXPECT_EQ(hourly_counts, (decltype(hourly_counts){{2, 1}, {10, 2}, {11, 1}, {19, 2}, {20, 1}}));
}

}  // namespace
}  // namespace fleetbrain
