# A brain's throughput fell to a quarter at its limit for small packets

- **Found by:** the benchmark `benchmarks/brain/trace_counters.py`, with 5,000 arms on each brain at a minimum of 8 Hz.
- **Symptom:** 7,000 to 12,000 chunks a second in place of 30,000, and the arms stayed shed.
- **Cause:** a shed arm sent 2.5 requests a second, and probes after each, so shedding freed almost no packets. The refusals were not
  subtracted from the capacity.
- **Fix:** the retry time grows to 1 s, so that those requests take a twentieth of the limit if they can, and they count against it.
- **Measured:** on an earlier tree with this change, 11, 18 and 13 thousand chunks a second against 7, 10 and 6, in alternating runs.
  It was not repeated on this tree, for lack of an idle machine. **The collapse is reduced, not removed:** probes still took a third of the packets.
- **Test:** `OverloadTest.ShedRobotsRetryLessOftenAtTheDriverLimitAndReturnAfterIt`. The test of the capacity left for probes now
  expects 14 shed robots in place of 12, because refusals count too.
- **Cost:** at that limit, a readmitted arm returns up to 0.6 s later.
