#include "checker_fixture.h"

namespace fleetbrain::sim {
namespace {

using testing::Contains;
using testing::DoubleNear;
using testing::FieldsAre;

auto has_part(const char* name, std::uint64_t count, double p50_ms, double last_ms,
              const char* subject) {
  return Contains(FieldsAre(name, count, DoubleNear(p50_ms, p50_ms / 500), testing::_, testing::_,
                            last_ms, subject));
}

TEST_F(CheckerTest, TimeBudgetHasEachPartAndNamesTheSlowest) {
  scenario.sites[0].robot_count = 2;
  add_fault({.kind = FaultKind::kApOutage}, 1s, 3s);
  add_fault({.kind = FaultKind::kBrainKill}, 5s, std::nullopt, {1});
  add_event(GrantEvent{-4700ms, 0, 1, 1});
  add_boot_until(1s);
  add_fallback(1s, 3300ms);
  add_cloud_control(3300ms, 5400ms);
  add_cloud_control(5400ms, 10s, 2);
  robot = 1;
  add_event(GrantEvent{-4500ms, 1, 3, 3});
  add_event(ActivityEvent{-1s, 1, "a"});
  power_on(-5s);
  add_fallback(-5s, -3s);
  add_cloud_control(-3s, 10s, 3, 55ms);
  for (const Event& event : std::vector(events)) {
    if (const auto* reply = std::get_if<ReplyEvent>(&event)) {
      add_event(ChunkTimingEvent{
          reply->time, reply->robot, reply->sequence, {1000, 7000, 2000, 10'000, 30'000, 6000}});
    }
  }
  for (const unsigned thread_count : {1, 4}) {
    const TimeBudget budget = make_report(thread_count).time_budget;
    EXPECT_THAT(
        budget.parts,
        testing::AllOf(
            has_part("Active arms: uplink", 99, 7, 7, "north/1 on brain 3"),
            has_part("Active arms: model", 99, 30, 30, "north/1 on brain 3"),
            has_part("Active arms: observation to arrival", 99, 55, 55, "north/1"),
            has_part("Active arms: arrival to start", 99, 5, 5, "north/1"),
            has_part("Active arms: start to the next chunk's start", 99, 100, 100, "north/1"),
            has_part("Idle arms: arrival to start", 76, 20, 20, "north/0"),
            has_part("A period of fallback, of any cause", 1, 2300, 2300, "north/0"),
            has_part("Power-on to the first grant", 2, 300, 500, "north/1"),
            has_part("Power-on to the first chunk", 2, 1000, 2000, "north/1"),
            has_part("Link back to the first chunk", 1, 300, 300, "north/0"),
            has_part("Owner killed to the next owner's first chunk", 1, 400, 400, "north/0")));
    ASSERT_EQ(budget.slowest_brains.size(), 3);
    EXPECT_THAT(budget.slowest_brains[0], FieldsAre(55, 55, 99, "brain 3"));
    EXPECT_EQ(budget.slowest_robots[0].name, "north/1");
  }
}

}  // namespace
}  // namespace fleetbrain::sim
