# Isolating robots from API clients

## Problem

Clients' requests, robots' calls and Raft's heartbeats share one thread on each replica, and one
connection between two brains. Only a 32 MiB write backlog limited the clients' part.

- 300 reads of a 4 MB task page took a brain to 1,837 MiB.
- A 10,000-task submission was one log entry, and any number of them could be ahead of a heartbeat.
- A follower repeated a request after 500 ms, which is exactly how long the leader holds a long poll.
  The copies filled the limit of 1,000, and 514 of 900 polls got 429.
- Silent connections, on the API port or the peer port, took every descriptor.

## Decision

| Part | Rule | Effect by itself |
|---|---|---|
| `replica/admission_queue` | A window on the estimated cost in progress, for each site and class of request: at the forwarding brain for its connection, and at the leader for its thread | With slices and short pages: no election under any load, but robots' calls still took up to 590 ms |
| `replica/sliced_submission` | Slices of about 1,000 tasks or 256 KiB, one after another | Measured only with the windows |
| The write pause | A queued slice waits as long as the last one took, up to 20 ms. The window is one slice | Slowest robot's call from 300-590 ms to 40-54 ms. Sustained bulk rate from about 200,000 to 65,000-92,000 tasks a second |
| `api/strict_json` | Converts each task as it is parsed, and limits the values in memory | Invalid 8 MB bodies: 518 MiB to 199 MiB |
| `http/memory_budget` | Bytes of large bodies and unread responses, per token | With short pages: 1,837 MiB to 165 MiB for 300 slow readers |
| `http/connection_table` | A new connection evicts an inactive one, within half of the open file limit | 800 silent connections, 400 descriptors: the test takes 0.3 s instead of 23 s |

A window needs no rate for each kind of machine: a slow leader completes less, so it admits less.

## Measurements

`benchmarks/ledger/run.sh clients --seconds 5`: 500 arms and three replicas, 0.1.0 and the new code
alternately, three rounds. The 32 cores were shared with compilers, at a load average of 34 to 50.
Without any client, the slowest robot's call took 40-72 ms there.

| Load | Slowest robot's call, ms | Elections | Peak MiB | Thousand tasks a second |
|---|---|---|---|---|
| 8 bulk clients, 0.1.0 | 998, 6,877, 932 | 0, 1, 0 | 181-220 | 113, 59, 139 |
| New | 79, 47, 32 | 0 | 144-198 | 77, 133, 154 |
| 160 bulk clients, 0.1.0 | No result: a replica did not answer the status request in any round | | | |
| New | 209, 141, 33 | 0 | 265-312 | 55, 91, 142 |
| New, refusing one window at a time | 57, 74, 105 | 0 | 260-270 | 86, 60, 61 |
| 32 clients with 8 MB, 0.1.0 | 4,574, 7,262, 4,769 | 4, 6, 5 | 572-605 | 3.2, 0, 1.4 |
| New | 64, 42, 47 | 0 | 243-294 | 3.7, 4.1, 3.9 |
| 304 large readers, 0.1.0 | 2,377, 3,999, 2,278 | 6, 5, 6 | 450-659 | |
| New | 53, 27, 35 | 0 | 97-103 | |
| 32 invalid 8 MB bodies, 0.1.0 | 39, 91, 43 | 0 | 561-594 | |
| New | 75, 38, 58 | 0 | 190-224 | |

Single writes from 256 clients, new over old in eight alternating pairs: 0.67, 1.30, 0.58, 0.97, 1.02,
0.89, 1.06 and 1.41. The median is 1.0, and this host could not resolve a change of 10%.

## What failed

- **Windows alone.** With four slices in progress, the slowest call took 300 ms. The first guess was
  the disk, but tmpfs gave 450-590 ms. Polling each replica showed one follower 20 entries behind its
  commit index, busy for 110-150 ms at a time. The leader and the faster follower set the pace, the
  third replica applied its backlog in large steps, and the robots' calls that it forwarded waited.
  Hence the pause, which leaves every replica idle time. A client that is alone is not paused.
- **Refusing all expired requests at once.** 160 clients that start together expire together, and
  the ledger thread frees their tasks. It now handles one window in each round of its loop. The gain
  in the table is within this host's noise.

## Considered and not built

- **Charging a long poll its `limit`** would let four polls fill the window. A waiting read asks for 16
  picks instead, and a full page is read again with the client's limit.
- **A fixed rate for bulk tasks** suits one machine only.
- **A fixed quota of request slots for each token.** Two tokens would fill the brain together. A token
  gets 3/4 of what the others leave instead, so of 3,840 slots, three such tokens still leave 60.

## The queues of 0.5.0

A request queues for up to 1.5 s on the brain that received it, and 0.4 s at the leader. Each of the
four classes has its own queue, and robots' calls wait in none.
