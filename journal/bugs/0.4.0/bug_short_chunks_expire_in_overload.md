# With short chunks, an overloaded brain made every working arm flap

**Found by** an independent tester (a model), control. The case is `tests/cases/control/short_chunks_expire_in_overload.py`.

**Symptom.** 22 arms with 300 ms chunks got 3 Hz, and entered the fallback about 760 times in 15 s. None was shed.

**Cause.** The minimum rate came from the mean chunk of all robots, held ones included, and left no time for a batch that is missed.

**Fix.** A robot whose chunk ends before the horizon has its own minimum rate: its period is that chunk's length less one batch interval.
Demand, shedding, the request period and the link's limit use it. Task slots and offers to other robots use the working robots' mean.
The length excludes the start delay, because a request that has waited would otherwise earn a longer period.

**Test.** `CoverageTest.ShedsRobotsWhoseShortChunksWouldExpire`.

**Cost.** A whole interval is conservative: the case's brain serves about 12 arms, where periods of exactly two batches would cover 16.
