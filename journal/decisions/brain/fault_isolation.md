# Isolating a robot whose input makes the policy fail

## Problem

Every failure of a policy counted as the brain's. So a robot whose input crashed the worker moved to its
standby and crashed that too: with 24 arms on 4 brains and a 5 s model load, the other arms spent 85% of
their time in fallback. A refused robot changed its owner 10 times a second. One NaN chunk reran the model
up to 8 times, and the reruns saw arrays that the policy had already modified.

## Decision

One rule covers exceptions, crashes, hangs and overruns (`brain/scheduler/fault_isolation`). Each robot of a failed
batch runs alone once. A failure alone starts a quarantine, whose length is a multiple of what the failure
cost the worker, so that a model that loads for a minute needs no setting.

| Question | Chosen | Rejected, without being built |
|---|---|---|
| How does the next owner learn of the trial? | The robot carries a count. An orphan of the first SDK, which has no such field, always gets one trial | The leader: load reports take up to 500 ms, and the robot arrives after one probe |
| How does a quarantine reach the pool? | The owner never asks that robot to leave, and the leader relays the list as soft state | A ledger command: it needs a quorum, and the state is worth one trial at most |
| What is too slow? | An overrun that no robot could use, or one that other robots of the same kind do not have | Any overrun: a policy that skips its model for idle robots would quarantine every working robot |
| How is the worker kept from the secrets? | User and mount namespaces | Landlock: on Debian 12's kernel it does not restrict `truncate`. A second user: the brain would need privileges |

## Results

Real processes, 24 arms at 5 Hz with a 1 s horizon on 4 brains, one bad robot for 30 s. One run each.

| The input makes the policy | Others' fallback | Times it reached the policy |
|---|---|---|
| Return NaN | 0.00% | 149 |
| Raise | 0.00% | 7, the reruns included |
| Exit; with robots of the first SDK | 0.00%; 0.00% | 2; 2 |
| Hang; with robots of the first SDK | 0.00%; 0.00% | 2; 2 |
| Take 1.5 s, 0.6 s or 0.3 s longer | 0.02%, 0.17%, 0.07% | 4, 6, 7 |
| Take 0.15 s longer, which is no overrun | 0.39% | 148 |

Trials also follow ordinary stalls. On `heavy_tail.toml`, seeds 1-7, avoidable fallback averaged 13.3 ppm
(5.2 to 22.3) against 13.0 ppm (3.9 to 19.9) for the first release.

## What failed

- **A brain that had never run a batch** could not tell a hanging input from its own slowness, and let the
  robot go on: the fuzzer showed four brains hung in a row. It now runs the policy's example first. The same
  empty batch replaced a 4 s limit on replaying a slow first input, which had missed P4.
- **Deadline refusals of requests that waited behind the robot's own trial** moved it to a third brain
  (3 hangs, and 0.28% or 1.17% fallback). They now blame the input.
- **Only "unusable" as the test for slowness** (42% of the horizon) missed an input of 0.3 s, which cost
  the others 4.87%. The comparison with other robots brought that to 0.07%.
- **Doubling at every failed trial** also doubled at the early trials that follow the loss of a task, and
  gave quarantines of over 100 s within seconds. It now doubles only after a quarantine has run out.
- **Doubling a factor** multiplied cheap failures into an expensive one: after three short quarantines, one
  crash cost the robot 64 s. The duration doubles instead.
- **"Two failed batches" is not a strict bound.** In one fuzzed history, a ledger that had just recovered gave
  the robot a new owner during its trial, so the trial ran on two brains. The new owner cannot know of the
  other. The promise and the checker allow a third failure while another brain fault is recent.
- **Counting a warm-up as a timely batch** let a brain that had restarted while slowed quarantine its first
  robot (fuzzer seed 8021466). A brain without a measured batch now runs the example before any trial.

## Counting every failed batch

Once histories recorded each failed batch, 41 of 5,000 fuzzer seeds broke the bound, although the checker allowed
one more batch for every brain fault. The [review](../../reviews/check_review.md) then reduced that to one in total.

| Cause | Change |
|---|---|
| The first quarantine used the warm-up time, and ended before the worker had restarted | It grows while the worker is down. A floor of 1 s would have fitted only the simulator |
| The owner and the leader both lost the quarantine | The robot carries it, packed into `trial_count`, which the SDK of 0.2.0 also returns |
| A request that had waited started a trial after its robot had moved | A trial takes a fresh request |
| Each scene change ran another input of a hanging robot | A request that supersedes a running one is a trial, which nothing supersedes |
| The robot left during its trial | Neither the owner nor the ledger asks it to, and the next owner waits for an overdue trial |
| Three stalls in a row quarantined a healthy arm for 3 s | The overruns needed follow the measured stall rate. On `long_stalls.toml`, seeds 1-5, no arm got more than two refusals with that reason |
| Any probe during a batch made the robot a suspect, so one slowdown could blame it (seed 71017565) | Only a late batch does |
| Robots that shared a crash needed 8 and then 64 trials | The culprit's quarantine clears the others |

The first two changes fixed 38 of the 41 seeds. The stricter check then failed 32 of 8,000. The next three were
measured only together. Rejected:

- **No trial at all for a robot that leaves a running batch:** 37 of those 8,000 seeds failed in place of 32.
- **Adopting a carried trial count on every request** turned the brain's own precaution into a suspicion, and kept
  a healthy arm in fallback for 3.5 s (`slow_brain.toml`, seed 4).
- **A trial after two consecutive owners without an answer** fixed at most one of 22 seeds.
- **Measuring the round trip with the probes of a boot** was meant to stop false failovers from a distant first
  owner. Robots then paused their requests for seconds, and 9 more of 3,000 seeds violated P4. The mechanism is unknown.

## What remains

On seeds 600001-620000, 34 break the bound. Only the seeds with a raising, slow, crashing or hanging input of over
300 ms were run. The histories that were read, of an earlier range, had these causes:

- The robot changes owner before any reply has told it of the failure: after packet loss, a false failover at
  boot, or several brain faults in a row. Its next owner cannot tell it from a healthy robot.
- Two copies of a brain each run the input twice.
- Every brain restarts while the trial hangs, so its result is never known.
