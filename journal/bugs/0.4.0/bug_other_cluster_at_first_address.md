# A brain of another cluster at a name's first address hid the other addresses

**Found by** the author (a model), from a lead.

**Symptom.** The sender connected to the first address again and again.

**Cause.** The challenge is not authenticated, and its arrival reset `attempt_count`. A brain with another id was already skipped, but not one with the same id and another secret.

**Fix.** Only a connection that has lasted for two `peer_timeout_ms` resets the count. The other cluster's brain closes it at the first frame.

**Test.** `PeerTransportTest.TriesTheNextAddressAfterABrainOfAnotherCluster`.

**Cost.** After a connection that ends sooner, the next attempt goes to another address.

**Mistake.** The first version read the connection after its reset, and crashed `BoundsTheQueueOfASilentPeerThenReconnects`.
