# An answered write was applied again

**Found by** independent testers (models), ledger, api and leads, in five cases with one cause.

| Case | How it showed |
|---|---|
| `resent_write_undoes_confirmed_write` | On a link of 0.6 s, a confirmed priority was undone, and a task was cancelled by a request that had got 404 |
| `group_cancel_slow_sync`, `group_cancel_applied_twice` | After a sync or a round trip of 0.6 s, a group's cancellation hit tasks accepted after its answer |
| `refused_task_runs` | With a full queue and syncs of 0.4 s, 57 of 244 tasks that got 429 were picked |
| `resent_member_change_undoes_cancel` | A cancelled member change returned |

**Cause.** The router sent each unanswered request again after 500 ms and at each leader change, and reported the first answer.
The leader executed every copy.

**Fix.** `src/ledger/replica/write_copies.h` has the rule.

- The router sends a write once. It sends another copy only if the receiver reports the first as unexecuted.
- Submissions and audit entries may be sent again, because the state machine ignores a copy after a success. A refusal of one copy
  says nothing about the others, so it becomes 503, unless all went to one leadership that executes only one.
- A brain remembers the last 200,000 forwarded writes, and ignores each copy that could have an effect. That covers
  forwarders of older releases.
- A refusal of a later slice of a submission becomes 503.

**Rejected.** Sending every write to the next leader with a term stamp: the old leader may have committed it, so a priority or a
group's cancellation would still take effect twice. Sending nothing twice: every submission near a failover would get 503.

**Tests.** `tests/ledger/replica/write_copy_test.cpp` (6 of its 8 tests failed before; the others check availability), and the five cases.

**Cost.** A write other than a submission gets 503 if its message is lost, or if the leader changes while it is in progress. The
command line and the Python client repeat it. One field is added to the responses between brains.

A brain of release 0.3.0 or earlier still sends its copy to the next leader, which [refuses it](bug_old_forwarder_repeats_write.md).
