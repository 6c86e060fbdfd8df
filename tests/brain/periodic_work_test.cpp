#include <gtest/gtest.h>

#include "brain/brain_harness.h"
#include "ledger/placement/site_subset.h"

namespace fleetbrain {
namespace {

class PeriodicWorkTest : public testing::Test, public BrainHarness {
 protected:
  [[nodiscard]] int count_load_reports() const {
    return static_cast<int>(std::ranges::count_if(ledger_requests, [](const auto& entry) {
      return entry.second.site_id() == 0 && entry.second.has_load_report();
    }));
  }
};

TEST_F(PeriodicWorkTest, AdvanceNeedsNoWakeUpAndKeepsTheMeanInterval) {
  constexpr Duration kBatchTime = 20ms;
  constexpr int kReportCount = 40;
  run_for(1s);
  ledger_requests.clear();
  for (const BrainTime end_time = now + kReportCount * kLoadReportInterval; now < end_time;
       now += kBatchTime) {
    core->handle_timeout(now, /*advance_fraction=*/0.25);
    ASSERT_GT(core->get_next_deadline(), now + kBatchTime);
  }
  EXPECT_NEAR(count_load_reports(), kReportCount, 1);
}

}  // namespace
}  // namespace fleetbrain
