#include "brain/shutdown_sequence.h"

#include <gtest/gtest.h>

namespace fleetbrain {
namespace {

using enum ShutdownSequence::Action;

TEST(ShutdownSequenceTest, WaitsForStandbysThenTheLedgerThenResponses) {
  ShutdownSequence sequence(BrainTime{0s}, BrainTime{20s});
  EXPECT_EQ(sequence.advance_phase(BrainTime{1499ms}, {}), kWait);
  EXPECT_EQ(sequence.advance_phase(BrainTime{1500ms}, {}), kStopLedger);
  EXPECT_EQ(sequence.advance_phase(BrainTime{30s}, {}), kWait);
  EXPECT_EQ(sequence.advance_phase(BrainTime{30s},
                                   {.is_ledger_stopped = true, .active_request_count = 1}),
            kWait);
  EXPECT_EQ(sequence.advance_phase(BrainTime{30s}, {.is_ledger_stopped = true}), kExit);
}

TEST(ShutdownSequenceTest, RobotsAndResponsesDelayItOnlyUntilTheirDeadlines) {
  ShutdownSequence sequence(BrainTime{0s}, BrainTime{20s});
  const ShutdownProgress progress{
      .robot_count = 1, .is_ledger_stopped = true, .active_request_count = 1};
  EXPECT_EQ(sequence.advance_phase(BrainTime{20s - 1ns}, progress), kWait);
  EXPECT_EQ(sequence.advance_phase(BrainTime{20s}, progress), kStopLedger);
  EXPECT_EQ(sequence.advance_phase(BrainTime{21s}, progress), kWait);
  EXPECT_EQ(sequence.advance_phase(BrainTime{21500ms}, progress), kExit);
}

}  // namespace
}  // namespace fleetbrain
