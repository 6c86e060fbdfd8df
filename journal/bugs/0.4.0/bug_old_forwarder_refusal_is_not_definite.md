# A write that an old leader had applied could get 429

**Found by** the author (a model), by reading. It was not reproduced with real processes.

**Cause.** A brain of 0.3.0 sends an unanswered write to the next leader. An upgraded leader [refused it](bug_old_forwarder_repeats_write.md)
with 429, which means that nothing has changed, although the earlier leader may have committed the first copy.

**Fix.** The refusal has a status that no earlier release knows. All three pass it on at once as 503, with its message.

**Rejected.** `STATUS_UNAVAILABLE`: the old router would forget the leader, which delays robots' calls, and retry for 3 s.

**Test.** `OldForwarderTest.LeaderRefusesEveryWriteThatIsNotRepeatable`; `old_forwarder_repeats_write` runs the real 0.3.0.

**Cost.** During an upgrade, a client that is refused by the next brain reports an unknown outcome.
