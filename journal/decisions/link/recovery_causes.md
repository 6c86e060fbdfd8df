# Slow recoveries, ranked by cause

**The robot's four rules and the two deletions below (b8b0d2f6) are undone.** They gained nothing on [new seeds](../../measurements/fuzzer_0.5.0.md), and [stopped the arms of slow policies](../../bugs/0.5.0/bug_move_stops_slow_policy_arm.md).
All figures are from virtual time.

## Problem

91 of 100,000 fuzzer seeds violated P4. [Their causes](../../open/open_fuzzer_failures.md#p4-by-cause) have a long tail: none has more than a sixth of the seeds, and most need
three or four faults in a row on a route of 300 ms. No rule can therefore reach 1 in 10,000 by itself.

## Method

107 schedules that had violated P4 on some seed ran with six new values of `seed` each. They exclude 11 whose cause is a quarantine, the checker's model or the ledger.
A count of about 120 in these 642 runs varies by about 10 with any change of timing, so the slower recoveries are counted too.

| Rule by itself | P4 violations | Above 1.8 s | Above 1.5 s | Kept |
|---|---|---|---|---|
| None | 128 | 221 | 317 | |
| A. An owner that the ledger names is probed at once | 130 | 213 | 295 | Yes |
| B. Four rounds of probes in a round trip above 125 ms | 122 | 204 | 287 | Above 250 ms |
| C. A first owner that lacks the request gets no extra time | 130 | 224 | 318 | Yes |
| D. A backup's overdue reply ends the hold-down of an interface that was silent and answers | 118 | 204 | 303 | Only if the owner answers there |
| Every probe of a seed before the first grant measures the route | 122 | 217 | 315 | No |
| At most 400 ms between rounds | 128 | 222 | 316 | No |
| No copies of a chunk behind a queue | 124 | 221 | 311 | No |
| No time for a second request once the owner's probes have timed out | 128 | 217 | 305 | No |
| A retry at once if the owner lacks the policy state | 124 | 215 | 314 | No |
| A, B and D | 106 | 190 | 266 | |
| Those, and four of the rejected ones | 108 | 186 | 263 | |
| **As kept** | 101 | 192 | 260 | |

- **A** takes a scripted failover from a dead first owner from 1,128 to 562 ms, and to 404 ms with B.
- **B** takes the time from the first probe to the failover in a slow start from 609 ms to under 480.
- **C** concerns one schedule, 10001809: 22 violations in 48 runs before, and 16 after. Its scripted case takes 1,055 ms against 2,971.
- **D** on the 31 schedules with a second interface: 99 violations in 372 runs before, and 89 after. Ending the hold-down after a confirmed loss, or at the failover's deadline, gave 90.

## Wrong guesses

- **Every probe of a seed can measure the route.** Seeds are nearer than a distant owner, whose chunks then came late: schedule 10023125 went from 0 to 5 violations in 10.
- **Any brain's reply shows that the preferred interface works.** The robot then returned to one that reaches every brain but its owner.
- **A base delay above 125 ms is a long route.** The queue of a power-on counts as the base delay, and sweep seed 83 violated P5 with that bound. It is marginal
  in any case: 1 of 10 values of `seed` violates P5 without B, and 1 with the bound of 250 ms.

## Older rules

The six candidates were first removed together, beside A, B and D: 106 violations, 194 above 1.8 s and 263 above 1.5 s, as with them. The fuzzer thus shows no gain for any.
[The deadline](recovery_deadline.md) restarts with every reply, so it replaces no rule about refusals or late chunks, which the fuzzer rarely produces.

| Rule | Decision |
|---|---|
| A lost request between two refusals counts as a third | Deleted. No test needs it |
| A silent interface is retried after 250 ms of fallback in place of 500 | Deleted. D precedes it |
| After 500 ms of fallback a full standby is accepted | Kept. Without it a robot whose every chunk is late never moves, which now has a test |
| In fallback, three failures suffice whatever the loss rate | Kept. At 50% loss, 14 late chunks would otherwise be needed; this was not measured |
| Fallback counts as a refusal; the standby gets more probes in a long outage | Kept. Each has a test that fails without it |

## The main job

Seed 701, before and after. B had its bound of 125 ms in these runs.

| Scenario | Working arms' avoidable ppm | Failover p99, ms | Longest recovery, ms |
|---|---|---|---|
| `busy_fleet` | 5.2; 5.2 | 367; 367 | 316; 316 |
| `two_racks` | 3.3; 0 | 522; 522 | 376; 327 |
| `noisy_link` | 5.9; 5.9 | 777; 777 | 523; 523 |
| `second_radio` | 0; 0 | 684; 666 | 512; 552 |
