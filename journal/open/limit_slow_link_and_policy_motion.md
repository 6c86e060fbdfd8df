# Reruns of the physics arm on a slow link and with slow policies (known bugs 2.3 to 2.5 and 3.6)

All runs shared 13 cores with builds and tests, at a load average of 33 to 70.

**2.3 and 3.6 did not recur.** Three runs of `run.sh --faults none none brain_kill --link-mbit-s 0.3` each sorted 3 of 3 items and passed the speed check.
Joints peaked at 0.76 to 0.86 rad/s, against a planned 0.8, with 14 to 71% fallback. The earlier failures were never diagnosed, so no fix is claimed.

**2.4 remains.** `measure_motion.py --inference-ms 150 300 --workers 1`, one run each:

| Adapter | ms | Fraction of the local rate | Extra reversals |
|---|---|---|---|
| python | 150 | 96% | 2 of the wrist |
| python | 300 | 94% | 2 of the shoulder, 2 of the wrist |
| openpi | 150 | 91% | 4 of the tool's x |
| openpi | 300 | 91% | 4 of the tool's x |

The benchmark fails on them. The speed check passed. [The earlier attempts](../decisions/robot/slow_policy_motion.md) reduced the reversals; no new one was made, and the cause is still unknown.

**2.5 did not recur.** Those four runs dropped no item and did not stop. Fuzzer seeds 1 to 3,000 have no dropped or unplaced item.
