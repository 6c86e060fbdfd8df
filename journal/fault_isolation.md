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
one more batch for every brain fault. The [review](check_review.md) then reduced that to one in total.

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

## The robot collects the results

At this point 34 of seeds 600001-620000 broke the bound, or about 0.12% of a later, larger range. In most, the robot changed its
owner before any reply had told it of the failure, or two copies of a brain each ran the input twice. Only the robot knows every
process that has its input, so `InputTracker` (606d1b6) now:

- probes its previous owners until each has a result, withdraws their queued requests, and waits for those that still answer;
- names the one process that may run a trial;
- marks a request while a result is unknown, so that a failure alone counts as the second.

Two task faults were fixed with it: an assignment that a later sync had declined counted against no limit (f33a79e), and a
suspended robot got a new trial at each restart (6b593aa). Together they left 0.02%. Giving every robot of a dead brain a trial
would overload the standbys, so one unknown result needs none.

## The last 0.02%

Plain fuzzing finds one failure in 650 core-seconds. A private variant gave every seed a failing input near another fault, which
raised the rate about 7 times: 17 failures in the first 8,200 seeds. Each change below was checked by replaying the seeds that
showed it. They have no separate rates.

| Cause | Seeds, mostly of the variant | Change |
|---|---|---|
| A trial on a canary was excused, or passed because the canary refused it. About half of all | 700003557, 700006314, 600002124 | An input that may have failed first runs the stable version, on a copy of the request. Discarding that chunk and asking again would have cost a round trip |
| The process that had imposed a quarantine ended before it could extend it | 600010053 | A restart is first taken to last 1 s. This floor was rejected above as the whole rule. It does equal the simulator's restart; real workers report their warm-up |
| A scene change started a second computation, which used up the trial without a reference | 600017924, 600022730, 700050878 | Only if it saves 125 ms, and never on a canary or beside an unknown result |
| A pause excused a batch that was already overdue | 700013326 | It no longer does |
| The cost model learned the slow input, which then passed its trial and became the calibration input | 700017932 | A batch beyond the usable time passes no trial, and no trial becomes that input |
| A brain without a cost model could not time a trial after a slow example | 700053603 | The trial may take twice as long as the example |
| The robot learned of the first failure while its next owner ran the input alone | 700023658 | That batch becomes the trial |
| A new limit of 1 s on waiting for an owner moved robots during their trials | 700058681 | `PROGRESS_TRIAL` keeps them |
| The robot left while its trial was queued behind a calibration | 700101658 | The brain reports that as pending, so the robot waits |
| The robot's program restarted with a request in flight | 700101061 | Its first input after a restart counts as following an unknown result |
| Faults hid the results of two trials in a row | 700037326 | The robot quarantines itself |

The same mechanisms had become the largest cause of slow recoveries of healthy robots:

| Cause | Seeds | Change |
|---|---|---|
| A robot carried the quarantine of an overdue trial to its next owner, and served it although the trial passed | 700094426; `long_stalls.toml`, seed 3 | It waits for the result, and applies that quarantine only if the brain falls silent |
| A canary's exception, or a batch cancelled by unloading, quarantined the robot | 700031678 | Neither fails a trial. Hiding the exception from fault isolation altogether let a bad input fail three batches |
| The robot named each of two copies in turn | 600001399 | It keeps one while that answers |
| It waited a long round trip for a silent process | 600004447 | At most 250 ms |
| No other batch showed whose fault an overdue trial was | 600008620 | An idle worker calibrates |
| A worker that was ready again after a cancelled batch counted as timely, although the brain was slowed | 600056550 | It calibrates first |
| A reply under an old lease hid the owner's | 1603 | It is ignored |

The checker was wrong in three ways. It charged a failure with a timeout and a restart that a kill had prevented, and did not know
that ledger procedures kill brains. It ended a hang's quarantine at the robot's next, cheaper bad input. It did not know that a
clone shares its original's quarantine.

## A conclusive second and third batch

At f0aa66b, 16 of 300,000 seeds violated P8. About 20 traces, half from a variant that starts a failing input just before
another fault, had these causes. No change has a rate of its own.

| Cause | Seeds | Change |
|---|---|---|
| The batch after an unknown result ran alone on an idle brain, without a reference, so the robot left it | 620041574, 620120541, 620132988 | A second worker calibrates once that batch is late, which makes it a trial. An idle brain calibrates first if that takes at most 62 ms and costs no coverage |
| The owner already suspected the robot, so the first failure was not relayed, or a period too late | 620009574 | Each process's failure is relayed once, with an extra request |
| A paused slow batch counted as timely, and raised the next trial's timeout | 620105155 | It is no reference |
| A fault ended the third batch before it was overdue | 620076835 | The robot sends `failure_count`. From 2 on, a late trial has a provisional quarantine |
| Two lost trials quarantined a healthy robot | 700341764 | The rule above replaces that one, and needs a trial that was late |

Together they took the variant from 12 violations in 20,000 seeds to 1. Those seeds had guided the work; 8,000 fresh ones had 2.
No single rule was found, and the code grew. Rejected:

- **A full quarantine after a first slow trial, if it is the third batch and too slow for any robot** (2b6c09c). It fixed 510006375,
  but a slowdown then quarantined a healthy robot for 13 s in one of those 8,000 seeds. **All rates in this section and the next
  were measured with this rule.** Without it, 1 of 10 replayed seeds of the variant fail again.
- **Letting the robot time the trial** missed those of which it saw only one report.
- **Every batch alone after an unknown result is a trial,** not built: a reference can precede a slowdown, which would then hold
  healthy robots after ordinary failovers.
- **A bound on unknown results alone,** not built: a healthy robot has as many under the same faults, and P4 requires it to try again.

## What remains

3 of the seeds 810000001-810100000 violated P8, so **the target of none is not met**. Only the seeds with a raising, slow,
crashing or hanging input of over 300 ms were run. Nine of them violated P4, and eight of those did before. About 22,700
unfiltered seeds from 620000001 had 8 violations of P4, which is the earlier rate, but too few to show a small change.

- A batch fails while the robot is cut off, apparently on a replayed request, so the robot cannot count it (810011847, 810077747).
  Second copies of a brain also add batches. If every request named its process, neither a restarted brain nor a copy would
  run it. That costs a round trip after each restart, and was not tried.
- Several faults within a second each hide a result (510006375).
- Another robot on a long route has more fallback than the check allows. In 620260296 it is shed while two of three brains
  restart their workers. In 810080433 the bad input never reaches its owner.
- A slowdown starts during a healthy robot's trial, and the brain is then killed. The provisional quarantine applies, for up to 17 s
  (700345068, 810012821, 620013904). Applying it only to a third batch was not tried. It would use the one batch that P8 allows
  for another fault in a much more frequent case.
