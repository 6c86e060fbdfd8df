# Arms without a control loop were blamed on a congested link

**Found by** an independent tester (a model), access. The status and `FleetbrainAccessPointSaturated` reported an empty link as saturated.

**Cause.** Only replies to requests lower the congestion level, so an arm that sent none kept reporting its slow start.

**Fix.** While its own input keeps an arm from sending, it reports no level. Omitting the level only before the first sample would have missed
an arm that stops during its slow start. The `reason` of such an arm now names its input.

**Tests.** `LinkReportTest.ArmWithoutAControlLoopReportsNoCongestion`, `tests/cases/access/waiting_arm_reports_congestion.py`.

**Cost.** None. Released SDKs still report the level.
