# A client stayed on an old brain that hid a refusal in a success

**Found by** an independent tester (a model), ledger, in `old_forwarder_fails_bulk_resolution` and `old_forwarder_fails_bootstrap`.

**Symptom.** Through a 0.3.0 brain, every repetition of a bulk resolution was refused, and 5 to 7 of 16 `ledger bootstrap` commands timed out.

**Cause.** Upgraded brains [refuse what an old one forwards](bug_old_forwarder_repeats_write.md). For these two requests the old brain
puts the refusals into a response of 200 or 202, and the clients changed brains only on the status.

**Fix.** Both clients treat an entry with 503 as a response with 503. The command line does the same if a replica's `detail` asks for
a repetition, which also covers `declare-lost` and a replica that restarted during the request.

**Tests.** `test_entry_that_an_old_brain_cannot_forward_is_sent_again`, and the two cases.

**Cost.** None measured. Other HTTP clients must read the entries.
