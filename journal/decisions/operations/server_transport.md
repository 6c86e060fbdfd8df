# Peer transport, timers and timestamps

## Replay-safe peer frames that may be dropped

fleetsim's relay drops and delays whole frames, so the framing must survive any single loss, and a
recorded connection must be useless later.

| Option | Why not |
|---|---|
| TLS between brains | A dropped record ends the connection, and the relay could not see frame boundaries. It also needs a certificate authority for 960 hosts |
| One static key, random nonces (as for robots) | A replayed vote or forwarded request would open. Robots rely on sequences for that; peer messages have none in common |
| One static key, timestamps | Compares two machines' clocks |
| **A challenge per connection** | Chosen |

The receiver sends 16 random bytes, and the key derives from them and both ids. The nonce is 16
random bytes of the sender plus a counter that must increase, with gaps allowed. The sender's random
part matters: without it, a replayed challenge would repeat key and nonce. Each direction has its own
connection, so there is no tie to break when both sides dial, and a one-way partition behaves as one.

After a partition TCP's backoff delays the next retransmission by about as long as the partition has
lasted. `TCP_USER_TIMEOUT` and a handshake timeout, both `peer_timeout_ms`, replace the connection
instead. A failed connection drops its queue, because consensus and the router resend anyway, and old
messages would only delay new ones.

## No Asio timers

`clock_jump` runs brains under libfaketime, which intercepts `timerfd_settime` and shifts absolute
deadlines. Asio arms an overdue timer with the absolute time 1 ns, which a shift can make invalid. That
is reasoning, not an observed hang: `LoopTimer` was written first. It uses relative delays on
`CLOCK_BOOTTIME`, which is also the cores' clock. A system test elects and hands over with offsets of
+10 days, -10 days and +1 hour.

HTTP timeouts are one periodic sweep over the connections, because a timer per connection costs
system calls on every request. `/healthz` ran at 69,000 requests a second on one thread (`wrk -t2
-c64`, load average 21). Connections later moved to their own threads for the ledger's throughput.

## Receive timestamps

`SO_TIMESTAMPNS` gives wall time. Subtracting a fresh wall-clock reading fails under libfaketime, and
for packets queued across a real step. Clamping to "after the socket was last empty" is safe but,
with a constant false offset, ages every packet by the gap between packets. `ArrivalClock` never reads
the wall clock: it keeps the smallest offset consistent with those two bounds, and starts over when a
packet contradicts them.

## Stopping

The first version exited as soon as the brain had no robot. A brain with none would then leave
before its draining report reached the leaders, and robots would keep a dead standby while the next
brain of a rolling restart drains. It now drains for at least 1.5 s: one load report and one sync
period. Robots go before leadership, because their handover needs new standby grants.

## Names with several addresses

A name may have several addresses. A brain listens on the one that its resolver returns first at its start. Other
brains, robots and the command line try each, and keep the one that answers. Grants carry the address at which the brain listens,
if the name in `robot_address` has it. With a wildcard in `--listen-robot`, the leader tries each address until a robot is served,
and then keeps to that network for the robot.
