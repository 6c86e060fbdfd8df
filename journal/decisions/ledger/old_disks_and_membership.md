# Old disks after a member change

## Problem

A ledger grew from one replica to three, all brains crashed, and the first member returned from an old disk. It
elected itself and saved a pick, on 4 of 1,000 seeds of `scenarios/safety/stale_sole_voter.toml`. Its only defence was
that most configured replicas had to be "known", and that meant: has an incarnation number. Any delayed message
supplies one.

## What makes a configured replica known

| Option | Verdict |
|---|---|
| The incarnations on the disk at the start | Rejected: the delayed number is stored, so a second restart has it. Members that were only contacted have one too |
| Only an answer to this round | Safest, but after a forced recovery from three members to one, a restart waits until `replicas` is edited |
| An answer, or a former voter in the log's configuration | Chosen. No message can change the log's list |

With that rule alone, seeds 1 to 1,000 pass. It cannot help while `replicas` is as old as the disk, or when a ledger
shrinks and then grows onto the same brains.

## The membership record

| Option | Verdict |
|---|---|
| A flag in a removed member's store | The old disk is from before the flag. A sole voter that stays a member is never removed |
| A flag in its secrets | Wrong when brains share the directory, and must be cleared when the brain is added again |
| Every member records the count of committed voter changes, outside the store | Chosen: it never becomes false, so copies merge |

A record blocks only the recovery from "all voters". A recovered majority needs no such check, and a record from a
second ledger must not keep a member out of the real one. Records of later generations block nothing, because a
forced minority can still yield to the earlier generation.

Robots keep the same count in their journal, with the group id. Without that id, a robot that moves to a new
cluster would be refused for ever, which is why the pick count was never stored. A leader of 0.1.0 resets the
count, so robots get it only from ledger version 2.

## Other uses of old messages

Found by reading, and each now has a test. None had failed in a simulation.

| Old message | Effect |
|---|---|
| Copied entries | Merged into the log of a later incarnation |
| A quorum's start time | A generation that had stopped claimed to have run throughout, which gives it precedence over a restore |
| Any message of another generation | An empty or restored disk joined that generation |
| An order to campaign | A needless election |
| `declare-lost`, a bootstrap, `force-recover` | Applied to a later start, whose disk the operator had never vouched for |

One delayed message multiplies the states of `recovery.pml` (3 members, 2 terms, 2 restarts: 521,125) by 1.9 for a vote, 3.3 for an
acknowledgement, 5.8 for an append and 10.5 for a recovery answer. All pass. With 3 members and 1 restart, the check of the sender's
incarnation can be removed without a counterexample; it needs 5.

## The end of a change

| Seed | Cause | Fix |
|---|---|---|
| 71004514 | A change was complete while a target member was cut off. That member later discarded its log, and one more loss left one copy | A last log entry ends the change. Comparing match indices instead would make it incomplete again under each new leader while a member is down |
| 9539842 | A deposed leader's status showed the old members as final | The response and the status have a term, and clients compare it |

The fuzzer draws few member changes. 8,000 variants of the scenario with 6 to 22 faults each (member changes, old and empty
disks, partitions, restores and forced recoveries) found one more fault. A removed member won an election, because
after a power cut it did not know that its removal was committed. It was then named as a target, skipped its own addition,
and removed a voter first. Such a leader now hands over first. 6,000 further variants pass.
