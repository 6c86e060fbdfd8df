# Handshakes that timed out were repeated at a constant rate

**Found by** the author (a model), in a cold start of 960 brains; see [real_runs.md](../../decisions/testing/real_runs.md).

**Symptom.** A brain whose backlog of connections took longer than `peer_timeout_ms` completed no handshake, because each peer had
already connected again.

**Cause.** One deadline covered the TCP handshake and the brain's challenge.

**Fix.** Each challenge that times out adds one `peer_timeout_ms` to the next wait, up to 4 in all. An overloaded brain thus gets
a quarter of the connections, and 4 times as long for each. The deadline of the TCP handshake is unchanged, so a partition ends as
fast as before.

**Test.** `PeerTransportTest.WaitsLongerForEachChallengeOfAnOverloadedPeer`. The cold start was not repeated.

**Cost.** If a paused host loses power, its peers notice after up to 3 s instead of 0.75 s.

**Left.** A backlog of more than 3 s still does not drain.
