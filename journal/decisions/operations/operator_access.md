# The audit log, host names and secret rotation

These were decided by analysis. The rejected options were not built.

## Where an audit entry is written

| Option | Verdict |
|---|---|
| A log line on the answering brain | Lost with the host, rate-limited, and spread over all brains |
| Commit an entry before each action | Records refused requests, doubles the commits, and cannot precede a repair, which has no quorum |
| In the action's own command | Chosen wherever there is one |
| Commit an entry after the action | Chosen for the others. It can be lost, and the manual says when |

Routers and clients repeat requests, and a purge is thousands of them. Request ids would need a table. Comparing with the
newest entry needs one read, and handles both.

A backup is recorded by the CLI after its sync. Recording it when the last chunk is served would count old CLIs too, but also
a backup whose disk then fills, and the alert would stay silent.

## Host names

Names alone in a robot's credentials would make its start depend on a resolver that a warehouse network may lack, or that
returns late after a power failure. The file therefore has names and addresses. Released SDKs accept both, and skip a name
that does not resolve. Grants still carry IP addresses: a robot whose brains have moved reports them as unusable
through a seed, and gets new grants.

A fixed period of 3 s would cost 4,000 robots with 8 names 10,700 lookups a second. They use 60 s until their owner is
silent. `getaddrinfo` cannot be interrupted, so each lookup runs on a detached thread that no shutdown waits for.

Keeping names exposed a hazard: Debian maps a host's own name to 127.0.1.1, and the brain would listen there and put that
address into grants. It refuses to start instead.

## Which secret a robot's key derives from

| Option | Verdict |
|---|---|
| Try both secrets on each unknown sender | Doubles the cost of a forged packet. The bulk threads would have to pass their choice to the chunk thread, and a replayed old packet could switch the channel back |
| A new header field | Released SDKs cannot send it |
| The millions of `key_generation` | Chosen. Every SDK sends that number unchanged, and a higher one already supersedes a lower |
| Send robots their new keys over the old channel | Whoever holds the leaked secret reads them too |

A peer connection does try both secrets, once, on its first frame.

Each step needs a rolling restart and not a reload. The drain replaces every grant on that brain and the exit ends every channel
and connection, so nothing authenticated by the old secret outlives the last step, and no key changes under a running thread.
