# A leader that froze in a large message was replaced up to 2 s late

**Found by** the author (a model), as a cost of [announced messages](bug_bulk_submission_causes_elections.md). It could exceed P4.

**Cause.** A follower stopped its election timeout for the time that the message takes at 2 Mbit/s, even if no byte arrived.

**Fix.** The wait also ends when no byte has arrived from the leader for `peer_timeout_ms`, after which its connection would be
replaced anyway. Unauthenticated bytes can only keep the earlier limit.

**Rejected.** A shorter silence: one retransmission behind a full queue would cause an election.

**Tests.** `SlowLinkTest.SilenceOfTheLeaderEndsTheWaitForItsMessage` and `PeerTransportTest.RecordsTheInputOfAnIncompleteMessage`.

**Cost.** One clock read for each read from a peer. Such a failover is still up to 0.75 s later than another.
