# A pinned task starved on a full brain

**Found by** fuzzer seeds 400146065 and 1297. A task waited over 10 s beside its idle robot (P5).

**Cause.** A robot claims its next task in the sync that frees its slot, so on a full brain no other robot found a free one.

**Fix.** A refused pinned task, or its due retry (seed 1297 again), reserves the next free slot, in the order of the refusals, until its claim or for two sync intervals.
Commit 1cf4112 also queues tasks with labels; that part is not ported.

**What failed.** The first version assigned a braced list to a conditional expression that called `emplace_back`. In the release build
it reserved nothing, which the test caught.

**Test.** `TaskLevelerTest.GivesFreeCapacityToThePinnedTaskThatHasWaitedLongest`.

**Cost.** The slot is unused until the reserving robot's next sync or prompt.
