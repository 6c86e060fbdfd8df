# A paused brain applied a write that its client had repeated elsewhere

**Found by** an independent tester (a model), clients.

**Symptom.** `group cancel` timed out on a paused follower, succeeded on another brain and exited 0. When the follower resumed, it
cancelled a task that had been accepted since. A priority was undone in the same way, and so could a `disable` without a body be.

**Cause.** Nothing related two attempts of a write. A brain also served a request that had waited in its socket for any time.

**Fix.** Two rules.

- Both clients send one `Idempotency-Key` in all attempts. A hash of the key and the request is the write's id. Ledger version 4
  keeps the newest 100,000 ids of successful writes (`WriteTable`), and a copy changes nothing. The record of a group's
  cancellation holds its position, so any copy continues it, and none acts after its end. A `disable` with a key is committed even if
  the robot is disabled, because its id must be recorded.
- For clients without a key, a brain refuses a `POST` that has waited in its socket for 3 s, or for 0.2 s on a closed connection
  (`TCP_INFO`). A request that expires in the ledger thread's queue is not sent, and a delayed brain does not continue a cancellation.

The dashboard needs no key: it repeats nothing by itself, and both of its writes name an attempt.

**Rejected.** Refusing every `POST` on a closed connection: clients such as `nc -N` close their direction after the request.
Expiring ids by time: a wrong clock would shorten the protection. Recording refusals: a 429 must be repeatable.

**Tests.** `tests/api/idempotency_key_test.cpp`, `HttpTest.RefusesAWrite*`,
`test_all_attempts_of_a_call_share_one_idempotency_key`, and the case.

**Cost.** Two records for each write other than a submission, about 6 MB of keys and values in all. A write that an overloaded brain reads 3 s late gets 429.

**Left.** Without a key, a copy that the network delays can still undo a later write: no brain can tell it from a new request. The
same holds before a site has version 4. `robot release`, `brain drain`, `brain resume` and member changes are no ledger commands, and
have [a rule of their own](bug_late_copy_undoes_admin_action.md).
