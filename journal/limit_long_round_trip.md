# Brains with a round trip above `peer_timeout_ms` elect no leader

**Found by** the author (a model), by reading.

**Attempt.** Commit 059f63a kept a timed-out TCP handshake open to measure the round trip, and used three round trips as the
connection's timeout. Three brains ran behind a TUN device that delayed each packet by 400 ms.

**Result.** They connected within 4 s, but the term rose to 17 in 27 s, and no task was accepted in 60 s. Raft's own limits are next:
an election timeout is at most 1 s, and a measured round trip counts as at most 125 ms.

**Decision.** The change was removed. Those limits keep a pause, which looks like a long round trip, from delaying the next failover
beyond P4's 2 s. At such a round trip an election alone, with its pre-vote, vote and first commit, takes longer than that. The site
confirms nothing in this state, so it loses nothing.
