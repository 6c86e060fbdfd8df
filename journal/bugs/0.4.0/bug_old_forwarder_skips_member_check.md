# An old brain skipped the check of fault tolerance

**Found by** an independent tester (a model), operator. The cause, fix and test are those of
[`old_forwarder_repeats_write`](bug_old_forwarder_repeats_write.md).
