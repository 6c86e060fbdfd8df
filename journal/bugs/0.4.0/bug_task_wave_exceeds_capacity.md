# A wave of tasks for held arms was assigned to 2.7 times the capacity

**Found by** an independent tester (a model), control. The case is `tests/cases/control/task_wave_exceeds_capacity.py`.

**Symptom.** 24 tasks were assigned where 9 fit, and 15 attempts ended as `control_lost`.

**Cause.** A brain with held arms runs batches of one, and extrapolates its capacity with a prior. The reported error covers only jitter.

**Fix.** The load report also has the capacity of the batch sizes that have run. With held arms, the leader admits tasks up to that,
and one more for each report while the extrapolation allows it. Those tasks form larger batches, which raise the bound.
The first version still assigned 11 tasks in one of two runs. Its bound came from the fit, which takes part of an unexpectedly slow batch for
a stall, and it added tasks while the running ones already formed larger batches. The bound now uses each size's raw mean, and the
report says when to wait.
Calibrating with larger batches was rejected: it would pass one robot several times to a policy that keeps state by robot.

**Tests.** `TaskLevelerTest.HeldRobotsExceedTheProvenCapacityByOneTaskForEachReport`, and `CoverageTest.ProvenCapacity*`.

**Cost.** Two optional fields. The first wave after an idle period is assigned over several reports, which are 250 ms apart.
