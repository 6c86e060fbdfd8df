# `check-restart` approved a restart after which no leader could be elected

**Found by** an independent tester (a model), ledger. The second form was found by the author (a model), by reading.

**Symptom.** With a round trip of 1.4 s between the two followers, the command approved the leader's restart, and no write succeeded for 25 s.
It also approved one after which a single member of four reached the others.

**Cause.** A link counted as working if any data had arrived within 3 s, whatever its delay. And one member with links to a quorum
was taken for a future leader, although it cannot win if a member that it needs has a longer log.

**Fix.** A probe carries its send time and is echoed. `connected_members` lists a member only if the last echo took at most 400 ms,
and is at most 3 s old. Unless the current leader remains and has links to a quorum, the command requires all links within a quorum.

**Tests.** `PeerLinkMonitorTest`, and the cases `check_restart_ignores_slow_follower_link` and `check_restart_needs_linked_quorum`.

**Cost.** One more message a second on each link. The command also refuses some restarts that a site with round trips above 400 ms would survive.
