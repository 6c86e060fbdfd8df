# Brains with a round trip above `peer_timeout_ms` elect no leader

**Found by** the author (a model), by reading.

**Attempt.** Commit 059f63a kept a timed-out TCP handshake open to measure the round trip, and used three round trips as the
connection's timeout. Three brains ran behind a TUN device that delayed each packet by 400 ms.

**Result.** They connected within 4 s, but the term rose to 17 in 27 s, and no task was accepted in 60 s. Raft's own limits are next:
an election timeout is at most 1 s, and a measured round trip counts as at most 125 ms.

**Decision.** The change was removed. Those limits keep a pause, which looks like a long round trip, from delaying the next failover
beyond P4's 2 s. At such a round trip an election alone, with its pre-vote, vote and first commit, takes longer than that. The site
confirms nothing in this state, so it loses nothing.

**Second attempt, kept.** The leader that such an election produced stepped down before its first replies could arrive. It now waits longer
for them, by the time that its votes took beyond 150 ms. No measurement is kept, so a later failover is not delayed.
`ElectionTest.KeepsALeaderThatWasElectedOverALongRoundTrip` has round trips of 0.8 s and 1.4 s; without the change, the first did not converge in 60 s.
`peer_timeout_ms` must still exceed two round trips.

**Left.** A candidate waits about 5 s at most for its votes: `ElectionKnownIssueTest`. Writes would time out at such a round trip anyway.
