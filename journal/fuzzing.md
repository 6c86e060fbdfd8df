# Whole-system fuzzing

## Design

A seed generates an ordinary `Scenario`, and everything that the fuzzer needs beyond the contract is a
key of the `[virtual]` table. A failed seed is then a TOML file that can be reduced by hand, and the
fuzzer has no checker of its own that could drift from the real one.

Seeds run in forked processes, not threads: a `CHECK` abort or an endless loop fails one seed, and the
parent prints its replay command. A seed costs 0.04 to 0.05 CPU-seconds (5,000 seeds in 217 s of CPU).

The generator cannot know when a replica has caught up, so the limit on lost disks is enforced at run
time. The alternative, a fixed minority that may lose disks, never loses the disks of different members
one after the other, which is where the recovery rule is hardest.

## What it found

The first 5,000 seeds had 94 failures, apart from the ones about skipped faults.

| Seeds | Promise | Cause | Fix |
|---|---|---|---|
| 5393, 6806, 7368 | P3: picked twice | The permit ended while the gripper was closing. The state became `kPermitSpent` at once, the caller held no item and reported a failed grasp, and the gripper took the item while it braked. The ledger requeued the task | The state stays `kGrasping` until the gripper has stopped |
| 166, 205, 288 | P4 | After bad Wi-Fi the robot kept reporting the old round trip for 32 samples. Every brain refused it for its deadline, and it moved from brain to brain for 3 s | A round trip above half of the longest delay follows the newest three samples |
| 644, 3654 | P4 | With most brains unreachable, the robot tried one seed brain per 300 ms, and its rotation skipped some seeds for good | It probes the seeds, and calls those that answer |
| 13441, 25094 | P4 | Brains that are cut from the robots look healthy to the ledger, so it granted two more of them | A robot that lost both brains gets the brain that forwarded its call as standby |
| 26641 | P4 | A full disk that was also corrupt cost two reopen delays of 1 s | A quarantined store reopens after 100 ms |
| 19227, 53888, 79849 | P4 | Each probe reply selected its seed, so without jitter every call went to one seed, which was cut from the ledger | A reply selects its seed only if the selected one is silent |
| 22783, 55646 | P4 | Delayed heartbeats of a dead leader kept resetting the election timer | An overtaken request is no contact |
| 1034 | P4 | A pause of 0.9 s was measured as a round trip, and the next election waited 2.1 s | The round trip and the spread are each limited to an eighth of the longest election timeout |
| 38615 | P4 | The robot ignored the newer standby grant in a repeated boot reply, and then lost its owner and the quorum | It accepts that grant |
| 65938 | P4 | Six of seven brains hung or died, and the robot went through three hung ones that had never run a batch: 2,749 ms | Four steps; see below |

Seed 65938 came down in steps: 2,484 ms once a brain that never reported was a doubtful standby (with other
changes to failover), 2,254 ms with a shorter hang timeout for a first batch, 2,089 ms once one hung first
batch disqualifies all workers, and below 2 s once a new standby is probed at once. Ignoring an overtaken
load report gained nothing on it. The margin is thin: an idle brain cannot tell that its policy has hung,
so each such brain in a row costs a robot 0.42 of the horizon.

The double pick needed a permit that ends within the few ticks in which the fingers close: 3 of 8,000
seeds. It is not a simulator artifact. A real run on a starved brain showed the same symptom before the
fix. After it, 2,205 picks at 60% loss and 200% load had no violation.

## Failures that were not the product's

These changed the simulator or the checker. None changed the generator.

| Seeds | Cause | Change |
|---|---|---|
| 1710, 1820 | A slow clock reads the same in two nanoseconds, so a request seemed to precede its own scene change | The checker compares scene versions within 1 ns |
| 1967, 9929 | The checker took a replayed grant of an earlier boot for a usable one | A boot holds no grant before its first request |
| 40, 103765 | A batch or sync that started under a factor of 300 or 2,000 ran for seconds after the fault's recorded end | The factor is a speed, and applies to the remainder |
| 28732 | Capacity counted batches that take longer than the horizon | A slowed brain counts only with batch sizes that fit |
| 3695, 7440 | Two copies of a member keep superseding each other, and the checker assumed a quorum | A cloned member counts as stopped |
| 504407 | A replayed report of a failed grasp requeued a task in doubt, between the last status of the drain and the final read | While a task is in doubt, the drain outlasts the longest replay |
| 59812 | A clone synced and acknowledged an entry, and ended. Its original was paused and still reported its old role, so the commit check took it for recovered and dropped the clone's disk | A paused brain does not count as recovered |
| 2224, 5202 and 11 more | With 15 to 35% of the messages between brains lost or delayed by seconds, a robot that needed a grant waited 2.0 to 3.7 s | No quorum is assumed at 10% or more, nor from a disk that is 1,000 times slower |

The rule for lost messages in the last row was a judgement, and an independent review rejected it: a
majority still commits, so P4 applies. It is removed. The review also tightened two others: a member
with a slow disk no longer counts as restarted, and a slowed brain with several workers waits less than a
whole batch.

A wrong guess: I expected the first failures in consensus. The commit check has reported nothing; the
bugs were in the robot, and in the placement's view of reachability.

## Runs of seeds 1-100,000

| Code | Failed seeds | Wall time on 10 cores of a busy machine |
|---|---|---|
| Before the last five rows of the first table | 7, all P4 | 860 s |
| With them | 2, both P4: 43048 and 89945 | 531 s |

Any change of behaviour reshuffles the histories, so each run finds other seeds.

- 43048 (2,245 ms): the reply that carried new grants waited for its commit and was overtaken by the reply
  to a later sync, so the robot dropped it. The ledger then lost its quorum.
- 89945 (2,099 ms): after bad Wi-Fi, `d` stayed at half the horizon for 32 samples. Each of several scene
  changes in a row then voided the chunks before they could start.

The robot now takes the grants of an overtaken reply, and uses a shorter `d` while it holds no chunk and
its newest answers were fast.

With those two fixes all 100,000 seeds passed (`2fba835`). With the checker as the review tightened it
(`fb7841e`), six fail P4 by 18 to 395 ms, and none fails a safety check:

| Seeds | Conditions | Observed |
|---|---|---|
| 70475, 77273, 70461 | 20% loss between brains, and a leader lost | The next leader came after 1.4 to 1.9 s. Lost heartbeats probably raise the adaptive election timeout toward its 1 s limit |
| 29236, 72391, 65785 | Heavy loss or delay between brains, and slowed brains | In the first two the robot went from one slow brain to the next, refused by each, although by the checker's ideal model the pool had capacity. The third was not traced |

Repeating a forwarded boot or failover call after 60 ms instead of 500 ms left five of the six failing,
and was dropped. That was a wrong conclusion from too few samples: it is part of the largest gain in
[recovery_margin.md](recovery_margin.md), which describes how these misses were removed.

## The final source

At `56d5fd5`, seeds 9000001-9100000, which had never run, all pass in 413 s with 14 jobs (49 ms of CPU a seed). Seven
recoveries exceed 1.3 s, and the longest takes 1,564 ms.

## Seeds from 200000001

The goal was 300,000 new seeds without a violation of P1-P3, P6 or P7. It was missed: a busy host ran 150,000, and five failed P3.

| Seeds | Commit | Slow recovery | Bad input (P8) | Late chunks | Other |
|---|---|---|---|---|---|
| 200000001-200050000 | b243015 | 165 | 354 | 4 | 5 |
| 200050001-200075000 | e707e2e | 67 | 20 | 2 | 6 |
| 200075001-200100000 | 0f744b5 | 52 | 29 | 2 | 0 |
| 200100001-200150000 | 37b5503 | 97 | 77 | 4 | 5 |

| Seed | Cause | Fix |
|---|---|---|
| 200042865, 200057732 | **A pick ran twice.** A clone picked before ledger version 3, which alone numbers permits. The original's report counted as complete after a restore | A journal's coverage starts over at the restart after such a boot. No coverage at all for that boot would also have hit arms that never restart |
| 200051628, 200053819, 200067906 | Link control took a longer route for a queue, and sent no request, so it never renewed its base delay. One arm never placed its item | 982ed3d had just replaced that rule. `longer_route_after_outage.toml` tests it |
| 200001919, 200054954 | The drain's 120 s ended before the trial of a zone's suspended robot | Open tasks of a scenario with zones get the longest trial interval too. The check of idle waits still judges that time |
| 200017166 | The checker did not count failures reported for a spent permit toward a suspension | The step `spent` |
| 200035000, 200037933 | The checker sampled every 100 ms, and missed attempts that crash their arm at once | It tests each interval for an overlap |
| 200111268 | **An item was dropped.** Successive chunks [loosened the grip](permit_gate.md#chunks-that-end-with-the-release) | The command does not open before a planned closing |
| 200104938 | A leader of term 2, paused across a forced recovery, counted its buffered acknowledgements and then stepped down. Term 3 had committed that index already, and the new generation held it | The check accepts a repeated commit if the new generation began with the old one's last commit. Any other still fails. A timeout in the leader was not tried: a pause can follow its check |
| 2664 | **A task was requeued under a valid permit.** A version 1 attempt had a 30 s permit, the setting was lowered to 1 s, and a clone reported the attempt as unsure | The wait for a permit of unknown duration has no exception for an unsure robot. `clone_reports_version_1_permit.toml` fails without the fix |

Still open: in 200063324 and 200139197 a retry has no backoff. In the first, the robot never saw the attempt in between. In the
second, the ledger did not count the attempt that the robot gave back, probably because it had withdrawn it already.

## Seeds from 400000001

300,000 seeds ran at 42dc6bd, and 943 failed: 514 slow recoveries, 371 inputs that failed too many batches, 34 with late chunks, and
24 others. Four were reported as faults of the permit gate. That guess was wrong: a trace of every tick showed that the gate
was right in all four, and the simulated cell was not.

| Seed | Cause | Fix |
|---|---|---|
| 400075175 | A permit's expiry stopped the command within nanometres of the item's width. The simulated servo approached it exponentially, and crossed that width over 350 ms later, in the next task | The servo reaches a command that is within 1 um |
| 400146228, 400177046, 400210298 | At the bin, the toy policy opened the fingers to 69 mm around a 50 mm item, overshot its arrival tolerance, and tried to close them again. The gate rightly refused. The cell held the item until 75 mm | A wrong fix: the cell placed an item that lay untouched in the bin. [The cause](#the-arm-that-never-released-its-item) was in the product |
| 400060003, 400232481 | Journal writes failed, so a restart found the record of a closing's first ticks. The fingers measured what that record said, and the runtime restored its command, as documented. The simulator counted a jump | The first command may equal the journal's, under the documented condition. Nothing can tell these fingers from ones that hold an 80 mm item, and a ramp would drop that item |
| 400146065, 400193402, 400243687 | **A pinned task starved.** Its robot's brain could carry one task, and a robot that had just finished one always asked first. The higher load limit for pinned tasks rounds to the same count there | Refused robots with pinned tasks form a queue for each brain |
| 400160224 | The drain ended on a status from before the operator's retry | The drain's first status must follow a pending write too |
| 400193190 | **No leader for good.** After a restore, one member was cut off before the generation's first entry. Another was restored again, and the first followed it into a later generation. The third held the committed entries, and was a minority | A restore counts as unused only until its member's first complete recovery round |

All eleven pass. In 400177046, 400210298, 400193402 and 400243687 the history now differs before the failure, so those four prove nothing.

In the later seed 600003010, an arm restarted from an old journal as it released its item. The simulated program reported that pick
for the journal's attempt, an earlier one. It now compares the attempts first, as an integrator must.

## Seeds from 500000001

| Seed | Cause | Fix |
|---|---|---|
| 500108683 | **A replica of ledger version 3 ignored every message of an older brain,** so it never learned that another history ran. A replica restored by mistake blocked its site. A forced or restored ledger would have served beside the older one for good, which a unit test confirmed | Messages of a generation that the replica cannot join pass the version check |
| 500197901 | A zone's tasks starved, as pinned ones had: the robot of another zone took each free slot of the brain | The capacity queue holds label sets too. One entry for each robot would leave a slot unused until that very robot syncs |
| 600028836 | Shed robots declined a retry twice. That counts against no limit, yet it restarted the backoff and the wait for a better arm, 6 s each time | The leader keeps the retry's due time. The seed has drifted, so the test is a unit test |
| 600043393 | A repeated `force-recover` reached two survivors. One was paused, and then forced a second generation from its old answers, beside the first one's leader | A pause restarts the round, and a later generation's leader cancels the order. A pause between the decision and its sync still gives two ledgers until they connect |
| 500035298 | The restored grip of 400060003 again, before that fix | None |

510008421 (a task's wait) and 500076757 (a robot that stayed in `kPermitRequested`) passed on seven earlier commits, and their
scenarios passed on at least 200 other seeds each. Their causes are unknown. The first has zones and held arms, like 500197901.

About 8,000 scenarios with cancellations, clones and pauses around a restore or a forced recovery gave no violation of P3 or P5. One
gave a false one of P4: the checker compares two copies' last boot counts, and a superseded original had booted again after the restore.

## Duplicate member changes, late suspensions, and a pool with one working arm

| Seed | Cause | Fix |
|---|---|---|
| 600150007 | **A member change took effect after it was reported as interrupted.** The leader accepted it and lost the entry to a full disk. A delayed duplicate reached the next term's leader, whose voters still matched the request's. A cancelled change could restart in the same way | A request names the term and the leader's count of change requests. Its scenario failed 13 of 200 seeds before, and none after |
| 600144698 | The check counted two failed grasps of one task as two of the three picked tasks | It counts distinct tasks, as the guarantee does: 35 of 150 seeds of this scenario failed before, and 9 after |
| The same | The other 9: an operator's retry cleared `tried_robot_ids`, so the later pick counted against no robot | The pick also counts the failed grasps in the attempt history. None of those seeds fails. Excusing retried tasks in the check would have narrowed the guarantee |
| 600187660 | A pool with `idle = "hold"` ran one task at a time for 130 s, and a zone's tasks waited 12 s (P5). One working arm forms only batches of 1, so the capacity at `max_batch = 8` stayed an extrapolation: 595 Hz with a relative error of 1.5. `TaskLeveler` lowered it by two errors to 1.4 arms at 20 Hz, which keeps the batches at 1 | The brain also reports its throughput with batches of 1, here 74 Hz, and the lowered capacity does not fall below that. `one_task_at_a_time`, which has no fault but a burst of tasks, failed 25 of 60 seeds before, and none after |

A member change during which the term changes now gets 409, because a leader cannot tell its first delivery from a duplicate.

## The arm that never released its item

The rule that an untouched item in the bin is placed was wrong, and hid a fault of the product. Without it, 400146228 reduced to a
scenario without any fault, in which an arm stayed 12 mm from the bin for 400 s. The committed motion had knots only at the
chunk's waypoints. A request that fell into the limiter's correction stretched that velocity over a 178 ms cubic, so the next
chunk started 0.7 mm off the arm, needed the same correction, and lost the progress of 50 ms. A refused gripper, or one at its bound,
keeps every request on that path. The same happened to a gripper that waits for its chunk to reach its width.

| Knots, while the limiter alters the chunk | Grasp to place: p50, p99, worst three of about 3,780 picks in 30 seeds |
|---|---|
| The waypoints | 2.87 s, 16.05 s; 105 s, and two never |
| One more, where the arm's correction ends | 2.88 s, 2.98 s; 6, 23 and 31 s |
| Up to four more, where the cubic misses a simulated tick (chosen) | 2.88 s, 2.97 s; 3.1, 3.1 and 3.2 s |

The cell again places an item only at 75 mm. The exemption for a restored grip no longer reads the journal: the first command must
equal one that this arm gave while its fingers were still open.

## Seeds from 620000001

| Seed | Cause | Fix |
|---|---|---|
| 620161336 | Three of five replicas died while the leader was paused, and the operator forced a recovery on the fifth. The leader woke 19 ms after the new generation began. It committed in the old one, on acknowledgements that had waited in its socket, and answered the forced replica as a live leader. That replica quarantined its store, with one confirmed resolution in it, and the site stayed without a quorum. No pick was repeated | A leader answers as one only after a majority has answered it since it met the other generation. After a pause it commits nothing before such a round. Stepping down after each pause was rejected, because it costs an election where one round trip suffices. The check is unchanged. The scenario failed 2 of 300 seeds before, and none after |
| 620126156 | An arm's input crashed a canary about 0.1 s before the rollout completed, and the next rollout began 0.2 s later. Its attempt ran the old version, the new one, and the old one again (P9). The completion crossed the brain's stop, so the brain loaded the failed version again until the rollback arrived | A brain ignores a completion that does not know of its own stop: 39 of 1,000 seeds of the scenario failed before, and none after. A wrong guess: that the old version counts as a canary once no directive names it. Keeping its last role did not fix the seed, and was reverted |
| 620251414 | The same sequence, without the late commit: the old leader woke 81 ms after the new generation began, and the forced replica quarantined its store 0.3 ms later | The same. The scenario failed 26 of 300 seeds before, and none after |

In all, 125 of 300,000 seeds fail at f0aa66b. Each was replayed, and none has a further violation of P1-P3 or P5-P7 behind its first finding.

## A generator biased toward operator faults

A local variant drew 10 to 30 faults, each kind of operator fault with a probability of 0.6, and no bad input or contended cell.
Its seeds do not replay with the committed generator. Of about 34,000, half of them with more pauses and partitions, these two had
another first finding than a slow recovery.

| Seed | Cause | Fix |
|---|---|---|
| 830002602 | **Six accepted tasks were quarantined.** The reply to `force-recover` was lost, and the repeated order reached the other survivor. Both were paused, so their rounds ended 17 ms apart, and each started a generation | Recovery requests and replies carry the order. The higher id drops it, or the lower one if the other has decided. "Whoever sees the other's order drops its own" was rejected: after a common pause, both would. 200 other seeds of the scenario pass without the fix, so its test is a unit test |
| 830004963 | A member was lost 3 ms after a new site's first election, so the ledger stayed at version 1 for 9 s, and two cancellations had no event | None. `tasks.md` states this, and the check does not know the ledger's version |

## A predicted closing under a spent permit

In seed 820002396 at 5c19118, an arm stayed at the bin for good, with its fingers at 60 mm around a 50 mm item. The policy had started to
release the item and then to close again, which the gate rightly refused. The first guess was the earlier stall of the arm, but a trace showed
the arm at its goal. The committed motion still followed the refused closing, because it tested the chunk's permit and not whether that was spent.
Each new chunk therefore started in a closing, and was refused too. The prediction now has no closing under a spent permit. With an unchanged
history up to the grasp, the arm places its item 1.25 s after it.

**Open:** a scenario with cloned brains and a hanging canary violates P9 on 3 of 150 seeds at 5c19118. An attempt gets a chunk of the canary after
one of the stable version. The likely cause, not confirmed, is a request in flight to a copy that does not know of the stop.

## Seeds from 840000001

109 of 300,000 fail at c7fa1ec. Each was replayed, and none violates P1-P3, P6 or P7 behind its first finding. All of these are open:

| Seeds | Finding |
|---|---|
| 840029409, 840123473 | P4: recoveries of 11 and 22 s. Not traced |
| 840051093, 840087526, 840206526, 840228196, 840228399, 840235074, 840281207, 840298935 | P8: one failed batch too many |
| 840206476 | P8: 5.4 s of fallback for another robot |
| 840077316 | P8: three arms with broken grippers fail one task |
| 840103584, 840292720 | P9: `v2` follows `default` in one attempt. In the first, a canary fails while the site has no leader, and a restarted brain probably replaces it by the version of `[policy]`. The second is not traced |
| 840069406 | A false report of P9: `default` follows `default`. A zombie's old sync reply probably resets `ModelRecorder` |
| 840207213 | P5: a task waits 14 s. Not traced |
