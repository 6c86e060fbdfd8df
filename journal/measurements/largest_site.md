# The largest site, and the collapse that retries caused

The aim was 20,000 arms on one ledger. One machine cannot move that many arms in real time, so
`benchmarks/ledger/arms` makes only their ledger calls, as sealed UDP through real brains: a boot, a
sync a second, and a permit and an outcome for each of 600 picks an arm-hour.

## What went wrong

The first run with 20,000 arms, on a host at load average 65 to 90, answered 503 for about 30 s
after the cold start, and again after a leader was killed. The logs showed an election every few
seconds. The leader's ledger thread was saturated, with a flat profile.

The cause was open-loop load. A robot repeats an unanswered call three to twelve times a second, and
a brain forwarded up to 65,536 calls at once. A leader that fell behind got several times the normal
load, took longer for each round of input, and missed its heartbeats. The brains then sent their
whole backlog to its successor. Virtual time cannot show this, because it charges no CPU time.

One wrong lead: the first benchmark arm accepted only the reply to its newest sync, where the real
robot accepts any reply newer than the last. That overstated the collapse at 20,000 arms. The
comparison below uses the corrected arm on both sides.

## Options

| Option | Verdict |
|---|---|
| Longer retry intervals at the robot | Not built: promise P4 needs a robot to find a recovered ledger within 2 s |
| The leader refuses calls when it is behind | Not built: it would still decrypt, parse and answer each one |
| One call in progress for each robot | Not built: a lost call would block that robot on every site, however small |
| **A window at each brain** (`CallWindow`) | 2,048 calls for the whole site, at least 8 a brain. The rest wait, one for each robot, for at most 500 ms. A small site never fills it |

The same commit replaced the ordered maps on the sync path with hash tables: the robot lookup alone
was 9% of the leader's samples. The two changes were not measured apart.

40,000 arms, 40 brains, 32 otherwise idle cores, three alternating runs of each commit:

| | Before (b4486e2) | After (f5acb2c) |
|---|---|---|
| Finished the run, with every task picked once | 0 of 3 within the 50 s limit | 3 of 3, in 40 to 47 s |
| CPU seconds of the whole host | 640 to 1,227 | 347 to 412 |
| p99 of saving a pick | no result | 55, 62 and 1,296 ms |
| Slowest save around a leader's SIGKILL | no result | 0.69, 0.70 and 5.39 s |

At 40,000 arms the ledger thread is 100% busy, and one run in three fell behind for seconds. That is
the limit of one thread; it now costs latency and not the site. The remaining profile is flat: a
third kernel (TCP and wake-ups), a sixth allocation, a tenth RocksDB.

## Seconds of latency on a busy host

`run.sh site --arms 20000 --duration-s 6` later took seconds for each call on a busy host. The guess
was that `CallWindow` limits the throughput when a round trip is slow. The windows were full, but
`/proc/PID/task/*/schedstat` and the sockets' queues showed two other causes. One run each:

| | Load average | Ledger thread: running / waiting for a CPU | Unread bytes in each socket of the arms | Sync p50 | Cold start |
|---|---|---|---|---|---|
| Before, 24 shared cores | 26-35 | 38% / 66% | 7.5-8.1 MB (full) | 5.4 s | 27 s |
| The arms drain their socket, 24 shared cores | 57-70 | 28% / 79% | 0.07-0.36 MB | 1.6 s | 28 s |
| The same, 32 idle cores | | 82% / not read | not read | 4 ms | 0.4 s |

- **A bug in the benchmark.** `ledger_arms` read 32 replies for each scan of its 5,000 arms. With a
  quarter of a core it fell behind, and repeated calls whose replies were in its socket. It now reads until
  the socket is empty. The two busy runs had different loads, so only the queues show the gain.
- **The ledger thread needs most of a core at 20,000 arms,** and got a third. It was always runnable.
  A replica of such a site needs a core of its own. Each run still picked every task exactly once.

## Endpoints at 4,000 arms

Against a 40-arm site, the worst gap for an equal response was `GET /robots?mode=local`: 0.3 ms
against 4.0 ms, because it walked every robot on the ledger thread to return none. The leader now
keeps the set of robots that are not under cloud control, which gave 0.8 ms against 0.5 ms. Both
pairs are medians from a busy host (load average 41 to 73). The larger gaps that remain are for
larger responses. A filter by access point still walks the robots, at most 2,000 a page.
