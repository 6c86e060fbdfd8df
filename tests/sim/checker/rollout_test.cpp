#include "sim/checker/checker_fixture.h"

namespace fleetbrain::sim {
namespace {

class FaultyVersionTest : public CheckerTest {
 protected:
  FaultyVersionTest() {
    scenario.rollouts.push_back({.version = "v2"});
    add_run_with_fallback(1s, 1100ms);
  }
};

TEST_F(FaultyVersionTest, RolloutMustNotComplete) {
  add_event(RolloutEvent{.time = 5s, .state = "complete"});
  expect_no_violation();
  scenario.rollouts.front().effect = InputEffect::kNan;
  expect_violation("P8: the rollout of version v2, which fails every task, is complete");
}

TEST_F(FaultyVersionTest, OnlyARobotWithABadInputMayBeQuarantined) {
  scenario.rollouts.front().effect = InputEffect::kCrash;
  expect_no_violation();
  add_event(ReplyEvent{.time = 1s, .go_local_reason = kQuarantinedReason});
  expect_violation("P8: is quarantined for the failure of a model version");
  add_fault({.kind = FaultKind::kBadInput, .count = 1, .effect = InputEffect::kCrash}, 0s, 1s, {},
            {0});
  expect_no_violation();
}

}  // namespace
}  // namespace fleetbrain::sim
