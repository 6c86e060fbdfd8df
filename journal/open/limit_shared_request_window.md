# Clients of one request class can cause each other's 429

**Found by** the author (a model), by reading. It costs time and no data: a 429 changes nothing, and both clients repeat it. No fix was built.

`AdmissionQueue` serves each class in arrival order, and a ledger request does not name its client. A fair queue needs that name in the request,
and an order by client at both the forwarding brain and the leader. Its effect on the [robots' latency](../decisions/operations/client_isolation.md) would have to be measured again.

**Test.** `ReplicaKnownIssueTest.BacklogOfOneClientRefusesAnotherClientsRead`.
