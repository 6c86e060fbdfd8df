# The task ledger: what reaches the log, and what stays in memory

The problem: 20,000 arms sync once a second and finish 3,300 picks a second, a year leaves 55
million picks, and no pick may run or count twice. The options below were weighed on paper; only the
chosen one was built, except where a number is given.

## Replayed syncs

| Option | Cost |
|---|---|
| Store each robot's last `sync_id` in the log | A write for every sync, 20,000 a second, though nothing changed |
| A quorum check for every sync | Continuous heartbeat rounds, also on small sites |
| **The sync echoes the leader's term; the leader keeps `sync_id` in memory** | One extra round trip for each robot after an election |

A sync recorded under an earlier leader carries the wrong term, so the new leader needs no history.
Outcomes bypass both checks, which saves that round trip for a pick in progress.

The first sketch answered every no-change sync from the leader's memory. That is wrong for outcomes:
a deposed leader does not know an attempt that its successor started, finds that the report changes
nothing, and acknowledges it; the robot then drops its only record. Such replies now wait for a
quorum check (`AttemptTest.UnconfirmedLeaderAcknowledgesNoOutcome`).

## Assignment

The command says "give this robot its next task", and every replica chooses while applying it. The
alternative, choosing at the leader, needs reservations that cancellation and elections must undo.
The cost is that all idle robots which sync during one commit would claim the same task, so the
leader counts claims in progress. `assigned` is in the log, although it could be soft state, because
reads must be linearizable.

## Resolving a doubt

Requests can be delivered twice. A delayed duplicate of "requeue" could resolve a later doubt about
the same task, which nobody has inspected. So a resolution names its attempt, and the task remembers
each attempt that closed without its robot's report. That list also decides whether a late report
counts, and which alarm it raises.

Considered and rejected: the robot journals "permit held, gripper still open", so that a crash
before the grasp needs no operator. A stale disk holds exactly that record after the item has moved.

## Keys

Open tasks must be found at restart without reading the history. Keyed by id, each pick would leave
a deletion marker that the restart's scan must skip until compaction removes it. They are keyed by a
reused slot number instead, so the markers are bounded by the longest queue. Picked tasks have no
state index: listing them filters the closed tasks, nearly all of which are picked.

A pick costs at most 8 store writes (two of them the counters, which a batch shares) and leaves two
records of at most 80 bytes together, for a 16-byte id (`HistoryTest.PickLeavesTwoSmallRecords`).

## Timers and status

A heap of per-robot timers would be touched by every sync. One sweep a second does the timeouts and
the counts by mode instead, so a status request reads a finished summary. A sweep that is late
restarts the timeouts: the silence was the leader's own.

## Robots' calls in 0.5.0

A robot boots by a compare-and-swap on its boot count, which is idempotent per nonce. It then sends
its whole state in a sync, about once a second and after each change. The leader compares that with
the committed state, and proposes the difference. The proposal waits up to 30 ms for the next heartbeat or
command, unless it changes a lease. A sync that changes nothing costs no log entry and
no message to another replica.

| Hazard | Rule |
|---|---|
| A replayed or reordered sync | It takes effect only if it echoes the leader's term and has a higher `sync_id` than all that this leader has seen. Outcomes are exempt: they are idempotent, and count from any boot |
| A deposed leader | The robot ignores a reply with a lower term. Acknowledging an outcome and fencing a boot cannot be undone, so they need a commit or a quorum check |
| Two calls of one robot | The second waits for the first one's commit |
| A complaint about a replaced grant | Complaints count only while the robot reports the newest grants |
| Retries of many robots | Each brain has a window of calls in progress, and keeps one waiting call for each robot |
