# A large message on a slow link caused elections

**Found by** an independent tester (a model), ledger.

**Symptom.** At 5 Mbit/s, one submission of 2 MB raised the term by 2 to 7.

**Cause.** Heartbeats waited 420 ms behind each entry of 256 KiB. A forwarded submission, a large page or a snapshot chunk delays
them, or their replies, in the same way.

**Fix.** A message above 16 KiB is announced in an authenticated frame of its own, and the receiver reports its start and end
(`TransitMonitor`). Both brains stop their Raft timeouts for each other during that time, for at most what 2 Mbit/s takes. The
timeout is stopped and not restarted, so one site's traffic cannot hide the failure of another site's leader. Frames that combine
messages are limited to 16 KiB.

**Rejected.** Counting received bytes as contact: they are not authenticated. Smaller slices: more round trips on every link, and
pages remain. A second connection: heartbeats would overtake entries, and be rejected.

**Tests.** `SlowLinkTest.BulkSubmissionsAndLargeReadsCauseNoElection`, two tests of the failover time beside it, and the case.

**Cost.** Three small messages for each large one. A leader that freezes in the middle of a message is replaced later: by 1 s for
256 KiB, and by at most 2 s. Two fields in `PeerMessage`, which earlier releases ignore. Virtual runs of `fleetsim` send no
announcements, because their links have no rate limit.
