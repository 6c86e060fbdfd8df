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
[recovery_margin.md](../link/recovery_margin.md), which describes how these misses were removed.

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
| 200111268 | **An item was dropped.** Successive chunks [loosened the grip](../robot/permit_gate.md#chunks-that-end-with-the-release) | The command does not open before a planned closing |
| 200104938 | A leader of term 2, paused across a forced recovery, counted its buffered acknowledgements and then stepped down. Term 3 had committed that index already, and the new generation held it | The check accepts a repeated commit if the new generation began with the old one's last commit. Any other still fails. A timeout in the leader was not tried: a pause can follow its check |
| 2664 | **A task was requeued under a valid permit.** A version 1 attempt had a 30 s permit, the setting was lowered to 1 s, and a clone reported the attempt as unsure | The wait for a permit of unknown duration has no exception for an unsure robot. `clone_reports_version_1_permit.toml` fails without the fix |

Still open:

| Seed | What is known |
|---|---|
| 200115821 | A task waits 10.6 s for an idle robot, against a limit of 10 s |
| 200063324, 200139197 | A retry has no backoff. In the first, the robot never saw the attempt in between |
| 200108678 | The drain ends 30 ms after the simulated operator has retried a task |

## Seeds from 400000001

300,000 seeds ran at 42dc6bd; `docs/testing.md` has the counts. The table has what was known then. Those at the gripper are traced in
[bug_fuzz_closing_without_permit.md](../../bugs/0.4.0/bug_fuzz_closing_without_permit.md), [bug_fuzz_item_never_placed.md](../../bugs/0.4.0/bug_fuzz_item_never_placed.md) and
[bug_fuzz_restored_command_jumps.md](../../bugs/0.4.0/bug_fuzz_restored_command_jumps.md).

| Seed | What is known |
|---|---|
| 400075175 | **P3.** A permit ended during a closing; the run has permits of 1 s. The next task was assigned 105 ms later, and 10 ms after that the fingers passed the item's width without a permit. They held nothing |
| 400146228 | **P3.** After a grasp, the gate refuses the closing by the rule `item_released`. The arm never places the item, and still has its task 150 s later |
| 400060003, 400232481 | `position_jump_ratio` is 2.03 and 1.17, against a limit of 1.01 |
| 400146065, 400193402, 400243687 | A task waits 18 to 21 s beyond its backoff although robots are idle |
| 400160224 | One task is unfinished |
| 400177046, 400210298 | Reported under P4: an arm never finishes its task after the same refusal as in 400146228 |
| 400193190 | A replica is still a candidate, and a backup has not ended, 120 s after the faults |

## What a seed draws in 0.5.0

A seed draws 1 to 8 brains, 1 to 5 replicas, one or two sites, up to 8 robots, and up to 30 faults
within 5 to 12 s. Half of the faults fire within 300 ms of the start or end of another one. Half of the
seeds draw a rate of 1 to 30 Hz, a horizon of 350 ms to 2 s and a turnaround of up to 650 ms. In 30%, idle arms
hold, and waves of tasks make all arms active within a second. Each seed
enables a random subset of these:

| Area | Faults |
|---|---|
| Robot packets | Loss, duplication, delay, outages, limited airtime, policers, small MTUs, contention, fragmentation; replays up to 8 s after the link's delay, also to other receivers and from other addresses; altered, truncated, extended and reflected packets |
| Brain messages | Loss, duplication, reordering, delays of up to 3 s, one-way partitions, kills with and without a TCP reset |
| Zones, in 12% of the seeds | Further zones, listed, ephemeral or autoscaled; WAN outages, delay, loss, limited rates and packet sizes; preemptions, joins and load changes |
| Processes | Pauses of brains and robots, series of short stalls of either, zombies, kills, drains, slow policies, two running copies of one brain or robot |
| Clocks | Wall-clock steps of up to a year, drift of up to 2,000 ppm, a new monotonic origin at each boot |
| Ledger disks | Power loss; slow, full, corrupt, stale and empty disks; compaction after as few as 2 entries |
| Policy | A robot's input that is refused, gives NaN, raises, is slow, or crashes or hangs the worker |
| Decoding, in up to 20% of the seeds | Decoders that take 1 to 40 ms a request, memory for only one batch, corrupt images |
| Video, in 20% of the seeds | Frames that refer to earlier ones, and brains with memory for few pictures or none |
| Tasks | Zone labels, retries of failed tasks, a consumer of the event feed |
| Robot disks | Torn and failed writes; corrupt, stale and empty journals |
| Operator, in 60% of the seeds | Membership changes, backups, repeated restores, a restore of one replica, forced recoveries, reloads with other permit durations, requeues, key revocations |
| Takeover, in up to 30% of the seeds | Operators who steer at random, fall silent or replace each other, and reboots meanwhile |
| Retention, in 7.5% of the seeds, which last longer | Days that pass, archives, submissions of purged ids, reinstatements, and further restores and forced recoveries, with arms that report late |

A fault keeps the disk if losing it would leave half of a site's replicas with lost disks that have not
caught up, because P3 promises nothing beyond that. A second copy of a brain counts as a lost disk.
