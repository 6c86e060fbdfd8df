# An unread stderr stopped a brain's ledger

**Found by** an independent tester (a model), field.

**Symptom.** With a full pipe, a follower hung at the next election, and ignored SIGTERM.

**Cause.** Every thread wrote its lines itself, under one mutex.

**Fix.** `LineWriter` queues up to 1 MiB for its own thread. Later lines are dropped and counted. A caller that finds
the queue empty waits up to 5 ms, so that a crash rarely loses a line. The exit waits up to 1 s.

**Rejected, without being built.** `O_NONBLOCK` on stderr: other processes share that flag, and files ignore it.

**Tests.** `UnreadStderrBlocksNoCallerAndDroppedLinesAreCounted`, and the case of this name.

**Cost.** One thread. A crash loses the queued lines.
