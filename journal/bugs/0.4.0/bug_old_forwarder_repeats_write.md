# A brain of an earlier release forwarded writes unsafely

**Found by** independent testers (models), ledger and operator, in `old_forwarder_repeats_write`, `old_forwarder_skips_audit` and
`old_forwarder_skips_member_check`.

**Symptom.** Across a leader change, a priority and a group's cancellation through a 0.3.0 brain took effect twice. Through an
older brain, a cancellation had no audit entry, and `set-members` left one member without its flag.

**Cause.** The forwarding brain decides on copies, makes the audit entry and checks the members. The leader trusted it whatever
its release.

**Fix.** `src/ledger/replica/old_forwarder.h`. A brain refuses every write that is not repeatable from a peer below ledger version
4. The status is 429, because clients then try the next brain, and because 409 to a cancellation means that the task has started.
Submissions pass, but their refusal is withheld: the old brain would report it while the next leader accepts a copy.

**Rejected.** Refusing only in the first seconds of a term: a copy's delay has no bound. Refusing only once the site has version
4: the usual leader change of an upgrade, from an old build to a new one, comes before that.

**Tests.** `tests/ledger/replica/old_forwarder_test.cpp`, and the three cases.

**Cost.** During an upgrade, actions need an upgraded brain once one leads. A full queue gives 503 after the timeout through an
old brain.
