# One history through restores and forced recoveries

## Problem

Four faults, all with default options:

| Operator's action | Result | Cause |
|---|---|---|
| `ledger restore` on one replica of a healthy site | The other four discarded their stores; 100 tasks and 4 picks were lost | Any message of a higher generation made a member obsolete |
| Two restores of one backup, or two forced recoveries | A feed consumer skipped picks; two leaders stayed | The generation was the surviving state's plus 1 |
| {4,5,6} became {2,6,7}; 4, 5 and 6 restarted from older disks behind a partition | A second leader, also after the partition; 11 tasks ran again and 37 were lost | It looks like a power cut, and only terms were compared afterwards |
| A restore after `robot disable` | The revoked key worked | Only the ledger knew of the revocation |

## The number of a generation

| Option | Verdict |
|---|---|
| Make `--generation` mandatory | The operator has just lost the only record of it |
| A high-water mark beside the secrets | Each machine has its own copy, and a copy made with the backup is as old as the backup |
| A random number | Epochs must also rise, and a boot count had 12 bits for it |
| Ask the robots | They may all be off, and one stolen key could use up the site's generations |
| Unix time in seconds | Chosen: no loss of disks erases the clock |

Robots of the released SDK have a 32-bit boot count, so it cannot hold the time and a counter. It
starts at the generation instead, and the ledger refuses the one boot that would overtake the clock.
Attempts stay below 2^53, because they are JSON numbers. Terms do not, so the metric counts within the
generation.

This is the first rule that reads the wall clock. Three things limit a wrong one: a generation exceeds
the surviving state's, a restore refuses a clock that is behind its backup, and a running robot that
reports a later boot count moves its own epochs above it.

Replicas restore at different times, so each proposes a generation and all take the highest. Two
members that force a recovery in the same second would collide, so each uses only the seconds that are
congruent to its index. That adds up to a second per member to a forced recovery.

A cursor of a generation outside the ledger's history used to map to the start of the next generation.
That is right when one backup is restored twice, but skips picks when a newer backup follows an older
one. Refusing such cursors was tried first, and failed the audit, whose consumer continues through a
forced recovery and a restore. A cursor now carries the start of each generation in its history, so the
ledger finds the pick at which the two diverged.

## Which history stays

These were compared on paper; the last has a test for each row.

| Rule | Fails when |
|---|---|
| The higher generation | One replica is restored |
| The higher one, once it has a leader | An isolated member is forced while the majority works |
| The lower one, if it has a leader | The old machines all return a week after a restore on new ones |
| The lower one, if its quorum has run since before the higher one began | Chosen |

A forced recovery or a restore asserts that the old quorum is gone. A quorum that ran through that
moment disproves it. The start time is passed between members and is not stored, so it ends when all of
them stop.

## Replaced members

Old disks and an old configuration behind a partition cannot be told from a power cut. Requiring a
majority of all brains at a cold start would tell, but would tie each site to the others' machines. So
there are two defences. The configuration's `replicas` prevents the election if it is current. And every
message carries its sender's voters and their change count, which ends a second group at first contact,
whatever its term.

The second rule does not prove that a log has diverged: a member that was down during two replacements
also copies the state again. It keeps its term and vote, so it does not count as a lost disk. 5,000 seeds
of the core's simulation pass with it.

Until first contact, the second group could still run tasks. Robots ignored it only if its term was lower,
which is chance. Each sync now carries the newest pick count that the robot has seen, and a leader with
fewer picks in that generation refuses it. It refuses that robot alone, or one stolen key could stop a
site. The count is not in the journal: a robot that moves to a newly created cluster would be refused for
ever. Clients keep no such state, so the second group still accepts tasks.

## Delayed messages

The first rule let any message with a leader prove a running quorum. [The fuzzer](../testing/operator_fuzzing.md)
refuted that: after a correct restore, delayed messages of the stopped generation emptied every replica.

## Revocations

One empty file for each revocation, rather than one list: several brains and the CLI write without a
lock, and copying a directory over another cannot remove a record.

## Lost members

If no disk was rolled back, any majority holds every commit. `declare-lost` supplies that fact for one
recovery. It is not stored, because a stored flag would vouch for later rollbacks too. The command then
removes the lost members, so the next restart needs no operator.

## The complete rules of 0.5.0

`force_recovery` is for a group whose missing members will never return. The member collects answers
for at least 1 s, until a second whose number no other member would choose. It copies the most advanced
log among them, and becomes the only voter. Entries that only the missing members held are lost. If the
normal rule is met meanwhile, or a leader of this or a later generation answers, nothing is forced. After a
pause of its process, the member collects the answers again. Of two connected members that both have the order,
one drops it. Restored members that hold the same backup take the highest of their generations, and then recover
as usual. From then on, a member does not follow a later restore, because the others may have committed without it.

Of two histories, the later is the one that started a generation last. A reinstatement starts one without new terms, so
messages also carry the state's generation. A member never counts a message from another history. Whatever the two
ledger versions are, it yields in these cases:

| The member | The sender |
|---|---|
| Is in another generation | Has a leader, and precedence. The later generation has it, unless the earlier one's quorum has run since before the later one was created, or since 10 s before the later one's quorum started |
| Has had no leader for 2 s | Has a leader, in a later generation |
| Holds a backup that has never had a leader | Has a leader, or completes a majority of voters with logs of other generations |
| Is recovering | Completes a majority of the voters, or of the configured replicas, in later generations |
| Is a voter of a configuration | Has a later configuration, in which those voters are a minority. The member keeps its term and vote |

In the last case, the member sets its log aside and rejoins empty. In the others it does so only with a proof that needs no wall clock:

- its log has never had a leader in its generation; or
- its log ends at or before the **origin** of the sender's generation, the last entry that this took from the member's; or
- the sender's quorum has run since before the member's generation was created, and the member's has run since then; or
- the sender's configuration lists the member, which only a quorum that kept running or an operator can have caused.

Otherwise it keeps its log and is **suspended**: it recovers, and completes no round for 2 s after each such contact. Later it only
joins a running quorum, until `ledger choose` or a restart. So clocks decide which history pauses, never which one survives.

An empty log is not set aside for a majority without a leader: the member joins that generation. While a member with a log
of it answers, only a leader makes it return to the one that it left.

Another generation counts only through answers to the member's current incarnation, and has a leader
only if that leader answers itself, after a majority has answered it since it met the member's generation. Neither a
delayed message nor a paused leader of a stopped generation therefore changes anything. After a pause of 0.5 s,
a leader also commits nothing until a majority has answered again. Messages carry the quorum's age by monotonic
clocks, which decides precedence if the wall clocks contradict it by more than 2 s.

A leader, or a member that has had none for 2 s, announces itself to the configured replicas and to all
former members every 250 ms, so two histories meet even if they have no member in common.

Outside its store, each member records the generations that its history starts. It also records each generation of another
history that it has outlasted: it kept a leader for 1.75 s after it saw that record, or has since joined a running quorum
or been removed by its leader, or a message has shown that the generation began while its own quorum ran.

A group that restarts, or has had no leader for 2 s, elects none while any member that answers has the record of a later
generation that it has not outlasted. A restore, a forced recovery, a reinstatement and a choice are exempt, because they start a hold.
A member that cannot read its records only joins a running quorum. Records never stop a quorum that runs.

## What a generation changes in 0.5.0

A generation's number is the Unix time in seconds. It is higher if the records or a reporting robot show that this
number has been reached, as after a wrong clock. `GET /status` has the site's generation, and `ledger status` that of
the replicas' terms, which can then be lower.

| What | Effect |
|---|---|
| Epochs, boot counts, attempts | Each generation has a higher range of them, so none is issued twice or goes backward. An `attempt` stays below 2^53 |
| Feed cursors | A stored cursor continues where its history and the new one diverge, so it skips no pick. One of a discarded generation waits for the robots' reports. After the resume it gets status 400 at a pick that it may have passed there, while that pick's robot has no complete report. One from a later generation than the ledger's, or one that 0.1.0 issued in a discarded generation, gets status 400: read again from `0`, and skip the picks that you have processed. A pick that an operator has resolved can have another `attempt` in each history, so match it by `task_id` alone |
| The newest picks, after a forced recovery or a reinstatement | May never have been committed, and the lost history may have given their positions to other picks. The feed withholds them until every robot has reported its positions, or the site resumes |
| Queued and assigned tasks | Are `queued`, unless a robot reports an attempt |
| Started tasks, and those in doubt | Become `in_doubt` with `doubt_reason` `ledger_restored`, unless a robot reports the pick |
| Tasks submitted after the surviving state | Are unknown, unless a robot reports an attempt. A pick gets the alarm `unknown_task`. The next submission supplies the content, and other content then gets 409 |
| Resolutions after the surviving state | `picked` and `failed` are repeated from the records. A requeued task is in doubt again, unless it was picked since |
| Robots enrolled or disabled after it | Stay so. Brains record both in their data directory and in `secrets/`, where the packaged unit makes `revoked_keys/` writable. The commands record them in your `secrets/` too |
