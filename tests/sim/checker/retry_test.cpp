#include "checker_fixture.h"

namespace fleetbrain::sim {
namespace {

class RetryCheckTest : public CheckerTest {
 protected:
  // The robot gives task "t" back `return_count` times.
  std::ptrdiff_t count_violations(std::uint64_t return_count, Duration interval) {
    add_boot_until(10s);
    for (std::uint64_t attempt = 1; attempt <= return_count; ++attempt) {
      for (const PickStep step : {PickStep::kAssigned, PickStep::kGiveBack}) {
        add_event(PickEvent{attempt * interval, 0, 0, "t", attempt, step});
      }
    }
    return std::ranges::count(make_report().violations, "P8", &Violation::promise);
  }
};

TEST_F(RetryCheckTest, AcceptsTheLimit) { EXPECT_EQ(count_violations(20, 1s), 0); }

TEST_F(RetryCheckTest, ReportsAReturnBeyondTheLimit) { EXPECT_EQ(count_violations(21, 1s), 1); }

TEST_F(RetryCheckTest, ReportsARetryWithoutABackoff) { EXPECT_EQ(count_violations(2, 900ms), 1); }

}  // namespace
}  // namespace fleetbrain::sim
