#include "robot/session/probe_loss_record.h"

#include <gtest/gtest.h>

#include "support/common/random.h"

namespace fleetbrain {
namespace {

// Returns the fraction of 10,000 rounds after which the owner counts as lossier.
double measure_lossier_fraction(double owner_loss_rate, double standby_loss_rate) {
  constexpr std::uint32_t kRoundCount = 10'000;
  Random random(1);
  ProbeLossRecord record;
  int count = 0;
  for (std::uint32_t round = 1; round <= kRoundCount; ++round) {
    record.record_round(round, /*has_both_probes=*/true);
    for (const bool is_standby : {false, true}) {
      if (!random.draw_bernoulli(is_standby ? standby_loss_rate : owner_loss_rate)) {
        record.record_reply(round, is_standby);
      }
    }
    count += record.is_owner_lossier() ? 1 : 0;
  }
  return static_cast<double>(count) / kRoundCount;
}

TEST(ProbeLossRecordTest, OnlyALossThatTheStandbyDoesNotShareCounts) {
  EXPECT_GT(measure_lossier_fraction(0.5, 0.01), 0.9);
  for (const double loss_rate : {0.01, 0.1, 0.3, 0.6}) {
    EXPECT_LT(measure_lossier_fraction(loss_rate, loss_rate), 0.005) << loss_rate;
  }
}

TEST(ProbeLossRecordTest, RepliesThatAreStillOnTheirWayAreNoLosses) {
  ProbeLossRecord record;
  for (std::uint32_t round = 1; round < 100; ++round) {
    record.record_round(round, /*has_both_probes=*/true);
    record.record_reply(round, /*is_from_standby=*/true);
    if (round > 20) {
      record.record_reply(round - 20, /*is_from_standby=*/false);
    }
    ASSERT_FALSE(record.is_owner_lossier()) << round;
  }
}

}  // namespace
}  // namespace fleetbrain
