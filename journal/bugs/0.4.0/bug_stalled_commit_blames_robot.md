# A stalled commit put reporting robots' tasks in doubt

**Found by** an independent tester (a model), leads.

**Symptom.** After a stall of 10 s, 2 to 4 of 4 started tasks were `in_doubt` with `robot_silent`.

**Cause.** A robot's syncs wait while its earlier call awaits a commit, and the attempt's timer counted that wait as
silence.

**Fix.** A wait of 1 s or more is excluded from the silence. Shorter ones are not, so runs without a stall are
unchanged.

**Rejected, without being built.** Refreshing the timer after every commit: a robot without cloud control could then
keep an assigned task.

**Tests.** `WaitForAStalledCommitIsNotSilenceOfTheRobot`, and the case of this name.

**Cost.** The task of a robot that dies during a stall is released later, by the stall's duration at most.
