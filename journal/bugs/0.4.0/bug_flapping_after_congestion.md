# Camera arms flapped for seconds after a congested link had recovered

**Found by** an independent tester (a model), control.

**Cause.** Consecutive losses and very long delays raised the congestion level to its maximum, and replies without a queue lowered it by
0.04 a second, so the arms kept shedding themselves.

**Fix.** Such a collapse does not measure the capacity. The first reply without a queue after it takes the level out of the shedding range.
Shedding that a standing queue has caused is unchanged.

**Tests.** `LinkRecoveryTest.PromptReplyAfterACollapseEndsShedding`, `tests/cases/control/flapping_after_congestion.py`.

**Cost.** None seen in [the same 65 runs](bug_longer_path_after_outage.md).
