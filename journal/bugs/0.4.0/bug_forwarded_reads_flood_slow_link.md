# Repeated reads flooded a slow link between brains

**Found by** an independent tester (a model), ledger.

**Symptom.** At 3 Mbit/s, 7 of 8 reads of a large page through another brain got 503, although a page takes 1.4 s.

**Cause.** The router repeated a request after 0.5 s, and the leader answered each copy in full.

**Fix.** The router repeats no client's request while an announced message from its receiver is in transit. A change of leader still
resends at once, and robots' calls are repeated as before.

**Tests.** `SlowLinkTest.ForwardedPageCrossesTheLinkOnce` at 2, 5 and 10 Mbit/s, and the case.

**Cost.** On a link that large messages keep busy, a lost request is repeated later, or gets 503.
