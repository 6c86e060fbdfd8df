# Rollouts

**Problem.** A new model meant a restart of each brain by hand. No record said which model had made a pick, and nothing stopped a bad one.

The alternatives were rejected by reasoning; none was built. The scenarios and the statistics come from an unreleased design (1cf4112a).

| Decision | Chosen | Rejected |
|---|---|---|
| What a version is | A table of the configuration file. The API only names one | A command in the request: an admin token could then run any program on every brain |
| Where a rollout lives | In each site's ledger. Copies are totally ordered (id, stop, stage), and brains relay the most advanced between their sites | A cluster-wide ledger: a new quorum across the WAN. The CLI as the driver: a closed laptop would leave a bad canary running |
| Two versions | On different brains | Both on each brain: twice the accelerator memory, half the batch size, and one crash reaches all arms |
| A change of model | New worker processes in the running brain | A restart: it takes a ledger replica down, and needs a supervisor |
| When an arm changes | Between attempts, by the ordinary move to its standby | At once: a policy's state and plan do not carry over, and the attempt counts for no version |
| An order to change | A lease of three load reports | A committed order: a brain would drain for a leader that has since lost sight of the other brains |
| A crash of a canary | The brain reverts by itself, and the old version runs the same inputs. Not once most brains run the version | Always: one poisonous input would take the version from each brain in turn |
| Stop tests | Fixed bounds of 4 standard errors, repeated after each attempt | 95% intervals: repeated tests cross them by chance. `compare` shows those, because a person looks once |
| Counts | Five sums for each version in the site's record | A scan of the attempts: retention removes them |

**Found by the reference's scenarios.** `canary_beside_an_empty_site` cost 4,759 ppm, because 50% of three brains rounded up to two, which
is no canary. A stage of at most 50% now takes at most half of the brains. `canary_overload` was not stopped at first: 20% is
within `max_slowdown_percent`. A version that would raise the load above 100% now stops too.

**Slower than 1cf4112a's scenario assumes.** That one gave 150 brains 17 s. Here a brain first waits for its running attempts, and
the first brain loads alone; the first attempt of the new version ended after 11 s. `rollout_fleet` therefore lasts 90 s, and the rollback is in `rollout_faults`.

## Attempts that mixed versions

`rollout_fleet` had 2 or 3 of 21,000. Listing each change of owner within an attempt showed moves that the ledger had not advised, to a standby
that had been granted seconds before: an eviction by a full brain is the robot's own decision, and its standby need not have its version. The counts give no
robot, so the three were not identified one by one. All paths to a second version were closed instead:

| Path | Rule |
|---|---|
| An optional move: advice, eviction, a slow owner | The standby's probe reply names its version. A robot that is covered and not refused declines another one |
| The same before the attempt's first chunk. A request to the previous owner is still answered, and its chunk runs | The robot declines until it knows its version. Without this rule, seed 1 had **32** mixed attempts, because the load check below leaves more robots waiting for a move |
| The same just after a scene change, which ends the coverage. On seed 712, at 7c73ddbe, a robot was probing its standby at that moment. It got the standby's chunk 9 ms before its owner's | The robot declines until its newest chunk would have expired |
| A task reaches a brain that has just seen its last attempt end, and drains | The leader assigns none there, and the brain waits 1 s for those on their way |

Tried and removed: a brain that is about to change refused optional moves. It closed a window of one round trip, and took capacity from shed robots.

## Too many robots moved to an empty brain

108 robots went to a brain that carries 33. The target was the robot's new standby, which is chosen by its count of standby grants, so a new brain won every choice.
`VersionBalancer` draws the target by spare capacity, and each site fills only its own share of it until the others can have seen that.

## A poisonous input on a canary

The canary took the blame, so a sound version was stopped, and P8 had to allow two more failed batches. That allowance is gone.

| Option | Verdict |
|---|---|
| Blame the robot once the version has served another one | A version that crashes on some inputs would quarantine arms, and never be stopped |
| Stop only after several robots have failed | Each further crash costs arms, and a rare regression passes |
| **Run the same inputs on the old version** | Chosen. It is the trial that the robots need anyway |

A canary's standby has the old version, and a canary refuses a trial that no other version has required, so the canary's failure is the first of P8's two.
The brain reports a *suspicion*, which suspends the rollout. A quarantine of one of its robots ends it. It becomes a stop when the leader has seen the old version serve all of them,
when a second brain reports one, or after 8 s and four horizons. With the timeout alone, `canary_beside_an_empty_site` had not stopped by its end.
The price: an attempt on a canary whose machine fails, or whose batch overruns, always changes its version.

With a rollout and a bad input forced into each fuzzer seed, the first form failed P8 on 4 of 300, because a draining canary still ran trials.
Refusing them only while it drained left slow inputs, which a canary forgave as stalls: 3 of 500.
At 9a44eb6e, 12 of 1,000 such seeds still fail P8. In nine, the robot moves by choice while its first bad batch runs, so a second owner fails before any trial.
Only four of the twelve touch a canary, but a rollout makes moves frequent, and the old allowance had hidden them.

## Stalls

One stall of about a horizon stopped a version, although the old one stalled as often. Measured with 50 arms on four brains, a sound version on half of them for 60 s,
5% failed grasps, and a stall of 400 ms in 3 of 10,000 batches:

| Rule | Sound versions stopped |
|---|---|
| Any stall (b8ca1118) | 112 of 115 |
| A third stall in 10 minutes | 29 of 200 |
| More than 4, plus 4 times what the old version's rate on that brain predicts | 0 of the same 200 |

## A WAN failure during a change

`rollout_overflow`, avoidable fallback in ppm. Nearly all of it is in the first second of the WAN's failure, while one of four home brains changes.

| | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| Without a rollout, at b8ca1118 | 404 | 77 | 148 |
| With it, at b8ca1118 | 1,457 | | |
| Standbys of the old version, and the load check | 2,787, and a P4 violation | 822 | 1,049 |
| Brains behind a failed path are no capacity for a change; a changing brain accepts moves | 1,989 | 1,212 | 1,126 |
| A remote owner's standby can have any version, unless the owner is a canary | 851 | 372 | 403 |

The version's preference had put all cloud robots' standbys on two of the four home brains. Spreading them costs mixed attempts in a failure: 57 to 81 of about 7,200, against 14 to 51.
At 23c5400d, which has later changes to the robots' failover, the same seeds had 3.6, 18.4 and 7.2 ppm, and 56 to 61 mixed attempts.

## Faulty versions under the fuzzer's faults

300 seeds were run with a version that crashes, raises, hangs or returns NaN. 13 missed P4 or P8, which assume a model that works; five were traced, and all had NaN.
Two of those five **completed** a rollout of a version that never picked: three robots gave no significant comparison, and failed attempts satisfied `min_attempts = 2`.
A stage now needs a pick, and 15 failures without one stop the version.

In a later sample (seed 242), an arm that a NaN version refused stayed on it for 30 s after the rollout had stopped. The leader planned its move at each sync,
and then dropped the advice, as for any robot with an input fault. A move to another version is now exempt, unless the robot is in quarantine.
A refused robot also leaves a stopped version during its attempt, whatever has stopped it.

## A version that fails every task

With a faulty version in every seed, 9 of 300 failed, and 7 of 1,000 without NaN. A first stage of 100% was no canary when its first task arrived, so it quarantined robots for 5 to 28 s beyond its stop.
A brain called NaN a fault only after three robots, and fewer were refused for minutes.

| Option | Verdict |
|---|---|
| A stopped version's quarantines are void | Not alone. A poisonous input stops a sound version that has most brains, and the old version's trial would be its third failed batch |
| The same if the version has quarantined several robots, once no brain serves it | Kept. `Quarantine` names its version |
| A brain whose version has served no task blames no robot | Rejected by reasoning: with that version on every brain, a robot's trial after a stall could run nowhere |
| **Until its first pick, a version gets at most half of the brains** | Chosen, for a first stage that awaits attempts. The canary's rules then cover it |
| **A robot that a canary refuses moves to the old version during its attempt** | Chosen. Three attempts that the old version then serves stop the rollout, if they outnumber the picks; otherwise they count as failures. A task that both refuse counts for nothing |

The seeds 1-1000, each with a rollout, and 70% with a version that refuses, returns NaN, raises, stalls, crashes, hangs or is 50% slower:

| Rules | Failed |
|---|---|
| The limit of half, and leave to move. The robot's goal was still the canary, so it stayed | 31, all P4 |
| Its goal is the old version. A passed trial ends the evidence that lets a canary quarantine a robot (seed 329) | 8, all P4; 5 had a refusing version |

The ledger's advice is lost if the owner's next refusal arrives before the standby's reply, as on a long link (seed 10069346). The canary therefore also offers the move itself, once the robot has no coverage.
The checker now fails a seed in which such a version completes its rollout, or quarantines a robot without a bad input. 3% of the seeds draw a faulty version. [What remains](../../open/limit_faulty_versions.md).
