# Porting the brain's timing rules from commit 1cf4112a

That commit had a latency p99 of 69 ms in `fleet`, against 80.5 in release 0.4.0, and 9.8 Hz in `long_wan_crash`, against 8.2. Its reasons are in
[lost chunks](lost_chunks.md) and [timing margins](timing_margins.md). All rules were ported behind temporary switches, and each was then switched off by itself.
Figures are means from virtual time; ppm is avoidable fallback.

## Ported

| Rule | Scenario, seeds | Without it | With it |
|---|---|---|---|
| A working arm asks for a resend only if no fresh chunk follows soon, and names its oldest unanswered request | A fifth of `fleet`, 2 | Latency p99 78.3 ms | 68.4 ms |
| | `slow_call`, 10 | 1,975 ppm | 1,675 |
| A request names the dropped chunk | `long_wan_crash`, 3 | 9.48 Hz; plan age p99 701 ms | 9.90; 484 |
| A chunk between two links restarts nothing | The same | 9.82 Hz; 539 ms | 9.90; 484. Release 0.4.0 has 8.16; 737 |
| A resent chunk for an arm at rest is shifted whole | `slow_call`, 10 | 1,768 ppm | 1,675 |
| One resend a round trip | The same | 1,906 | 1,675 |
| A resend before the chunk's start, unchanged | The same | 2,082 | 1,675. Release 0.4.0 has 2,157 |
| The longest period leaves the robot's own guard time and margin | `one_jittery_link`, 10 | 566 | 215 |
| The same bound for link control | The same | 856 | 215 |
| Robots that cannot wait for the next batch go first | `jittery_accelerator_working`, 10 | 324 | 253 |
| Deleted: the late deadline of a joining idle robot | The same | 253 with the rule | 221 |

Ten seeds of `slow_call` spread over about 1,000 ppm, so the gain of the shift is within the noise.

**The first rule has a cost.** It lowers the latency by not sending the slowest chunks, so the plan that runs meanwhile is older: the plan age p99 of
working arms rises from 186 to 192 ms in a fifth of `fleet`. As first ported, it also raised `long_stalls` from 123 to 165 ppm (10 seeds), because a
turnaround there is longer than the period, and so the next chunk never follows "soon". A robot now also asks whenever a loss is costly: 142 ppm.

## Not ported

| Rule | Why |
|---|---|
| No reserve for activations | `deferred_chunks` went from 0.6 to 34 ppm, and from 6.97 to 6.80 Hz (5 seeds). The reserve was [halved later](fresh_plans.md#changes) |
| The capacity of robots that leave is released over 4 s | No gain in `access_point_recovery` or `contended_reboot` (3 seeds each). Sweep seed 711201, its reason, passes without it |
| A late batch after an overrun is a stall | `grey_failures` had the same figures (2 seeds), and `long_stalls` 192 against 194 ppm |
| The cost model without its two resets | Not tried: release 0.4.0 has tests that need them |
| The rules for a fixed start | Only SDKs before 0.3.0 have one |

The step of the clock mapping was already in release 0.4.0.
