# Real runs: one director, and what separate machines showed

## Who decides a fault

A target such as `leader:north` resolves when the fault fires, and the machines that own the brains,
the relays and the robots' links must all agree on the result.

| Option | Verdict |
|---|---|
| Each machine resolves it from its own status polls, on the wall clock | Not built. A slow machine sees the next leader and kills that one too, and wall clocks differ by tens of milliseconds against a grace of 250 ms |
| One director publishes over TCP | Not built. After a real partition, TCP's backoff hides the return for seconds, and the return is what P4 counts from |
| One director; a log that the others read by offset over sealed UDP | Built. The same packets are the heartbeat, the clock synchronisation and the catch-up after a restart |

The heartbeats also date a real power cut (`external = true`) to within 50 ms. A schedule could not:
the first planned cuts came a minute late, and the run rightly exited 2.

As a control for the power cuts, one run had `fdatasync` replaced by a no-op. After cutting all five
machines, no ledger answered again and the run exited 2. So the cuts do drop unsynced writes. With
syncs, the same cut lost none of 10,330 picks.

## The robot host

A host wakes every 0.5 ms and runs a tenth of its arms, instead of waking for each packet and tick.
400 arms take 25% of a core on the development machine and up to 50% on the virtual machines.

`fleet.toml` first had 29% late ticks and 630 P4 violations, beside eight compilers. `nice -15` left
10%. The wrong guess was that history writes blocked on the ext4 journal. The cause was the kernel's
autogroup scheduling, under which `nice` acts only within a session. Raising the session's own weight
gave 0.4% and no violation.

That run showed 40 avoidable ticks per million, at 0.48 mode switches per robot-minute, which is the
rate of scene changes. A change fell between a tick's scheduled time and its clock reading, and the
checker classified the tick by the former. The same history gives 0.2 by the latter.

## The toy world

| Symptom | Cause | Change |
|---|---|---|
| 38 tasks in doubt on a starved host, with no fault | After skipped ticks the gripper catches up before the base, and opened outside a 3 cm bin | The bin has a radius of 25 cm |
| One item dropped right after its grasp in `camera.toml` | With `d` above the period, consecutive chunks disagreed on when the gripper closes | The planner never calls off a grasp, and the fingers release only when nearly open |

## The design point collapsed at cold start

All runs had 960 brains on 192 virtual machines and 40,000 arms on 63 more, at MTU 1,500. The network
is a user-space tunnel that costs each machine up to a core.

The first run never recovered: half of the arms had cloud control after 11 s, 21 of 40 ledgers
failed the final read, and one group reached term 24. There were 15,423 violations (P5 among the
first), and no lost task. The same scenario passed in virtual time, which has no
cost per connection. The logs had 65,000 reconnections. There were three causes:

1. A robot's seed brains came from the whole pool, and an unanswered boot moves to the next seed
   within 300 ms. So every brain connected to every site's replicas, in both directions. That
   saturated the replicas' machines, handshakes passed their 750 ms timeout, and the reconnections
   kept them saturated. Seeds now come from the site's subset, whose brains are connected already.
2. Contiguous ranges put five replicas of the largest sites on each of 24 machines. The host list can
   now spread them, one or two to a machine.
3. The director's thread was saturated by 6,667 requests a second over TLS. It now batches tasks to
   at most 1,000 requests a second.

The three changed together, because each run costs about 25 core-hours, so their separate gains are
unknown. Cold start went from 117 s to 2.9 s, with no violation.

The collapse is still reachable in principle: a handshake that times out is retried at once. A
backoff would lengthen the recovery from a partition, which P4 bounds, and was not tried.

Replicas also decided the smaller runs. With five of them on a two-core machine, `peak_800.toml`
had a p99 of 103 ms and the 150-brain design point 128 ms. With four cores for those machines they
had 77 and 73 ms. The first pair of peak runs also differs by a round of scheduler tuning.

## Runs 2 to 5 missed their limits

| Run | Change | Avoidable ppm | Plan age p99 | Recovery | Other |
|---|---|---|---|---|---|
| 2 | The three fixes above; 144 of 192 brain machines have 2 cores | 338 | 309 ms | 1,439 ms | p99 113 ms; one robot machine stalled for up to 165 ms |
| 3 | 144 brain machines with 4 or 6 cores; newer code | 33 | 252 ms | 718 ms | Two leaders on one machine; 28% of its replies took over 100 ms, and 1.3% of tasks were unfinished |
| 4 | The largest site's replicas alone on their machines | 51 | 262 ms | 1,291 ms | |
| 5 | Simultaneous faults published in one packet | 89 | 265 ms | 971 ms | One P5 violation, at the largest site's leader |

Run 3 had only 21 avoidable mode switches, so most of its avoidable ticks were the tail of the return
from the outage. The guess was that ten outage ends, published one by one to 326 subscribers, reached
the robots late. Run 5 removed that delay and was worse, so the guess is unconfirmed: the variation
between runs on shared hosts (up to 41% steal) is larger than the effect. The runs stopped there
instead of repeating until one passed.

The bottleneck that showed most often was the machine of the 5,448-arm site's leader, which exchanges
small TCP segments with about 650 brains. The guess was that it also caused the misses.
[design_point.md](../../measurements/design_point.md) shows that it did not, and continues from here.

Run 5's violation was 66 late chunks of 258 within 5 s, while that leader sent 1.8 MB/s to its peers.
On that code a brain without a replica, a follower and a leader took 3.8%, 18% and 30% of a core, and
sent 9.5, 50 and 503 kB/s.

## P4 in the warm-up of a real run

On the final source, `peak_500.toml` with seed 2 exited 3: three robots of one robot host stayed in fallback for 2.2 to 3.6 s
of the warm-up. The hypervisor withheld 283 CPU-seconds in that 56 s run, against 0 to 5 in quiet ones. The history was not
kept. To test whether a starved robot host explains it, one of the hosts of a run with 600 arms and 20 brains (500 ms
horizon) was stopped and continued for its first 6 s. One run each:

| Stopped / running | Cold start | P4 violations |
|---|---|---|
| 20 / 20 ms | 0.4 s | 0 |
| 60 / 20 ms | 0.5 s | 0 |
| 150 / 20 ms | 6.3 s | 0 |
| 300 / 50 ms | 6.6 s | 2, both in the warm-up |

That gives the same signature. A host that stops for longer than a chunk's delay receives its chunks late, and the 2 s
apply only to its few robots that had a roaming gap. The robots were back within 0.6 s of the last stop. It is the
likely cause, not a proven one. The checker does not excuse such a host, and was left so.

A repeat on a guest that lost 1,094 CPU-seconds had 4,895 violations, of which only the first ten, all of P4, were kept. To
see what such starvation breaks, the same scenario ran on 4 cores (99.9% late ticks). It had 4,500 violations for its 4,500
robots, and all 1,000 that the report lists are of P4. The final read of three sites failed there, so P3 and P5 were
checked only in part.

## Processes and fault mechanisms in 0.5.0

| Part | Job |
|---|---|
| Director | A thread of `fleetsim run`. It starts the phases, plays the warehouse system over HTTP, and resolves each fault's target |
| Machine agent | The main thread. It owns the machine's processes and applies the faults to them |
| Brain | `fleetbrain brain`, with its own ports and data directory. An ephemeral or further brain runs with `--join`, and has no data directory |
| Robot host | Up to 400 arms of one site on one thread, each with its own key, runtime core, UDP socket and journal file. The link emulator lies between each arm and its socket |
| Relay | Threads of the agent that carry the traffic between brains. Only with `peer_delay_ms`, several zones, or a partition between brains |

| Fault | Mechanism |
|---|---|
| `ap_outage`, `wifi_degrade` | The link emulator |
| `wan_outage`, `wan_degrade` | The link emulator for robots, and the relay between brains |
| `brain_join`, the autoscaler | The process starts when `start_delay_s` has passed |
| `partition` | The link emulator for robots; the relay drops whole frames between brains. Connections stay open, and HTTP is not cut |
| `brain_pause`, `brain_kill`, `brain_drain`, `brain_preempt` | SIGSTOP, SIGKILL, SIGTERM. The page cache survives a kill, so only a real power cut loses unsynced writes |
| `disk = "stale"` | A copy taken when the measurement starts, while the brain is stopped for a few milliseconds |
| `brain_slow` | A private copy of the configuration with longer delays, and SIGHUP |
| `brain_zombie` | SIGSTOP; the robot hosts then forge the old owner's chunks |
| `clock_jump` | libfaketime, within a second. `FLEETSIM_FAKETIME_LIBRARY` overrides the library's path |
| `robot_restart`, `robot_join` | A new runtime core, with the journal file kept, restored or emptied |

The arm has a holonomic base, a waist, a shoulder, an elbow and a gripper (`src/policy/simulated/toy_arm.h`).
Its joints lag their commands by 25 ms. An item within 3 cm stalls the closing fingers, with or without
a permit, and is gripped while the command is at least 3 mm narrower. The pick is complete when the arm
releases the item within 25 cm of the bin. An item that is released or loses its grip elsewhere is dropped,
which fails the run. An arm that restarts with an item completes the pick if its journal restores the grip;
otherwise the item is taken out, and its task stays `in_doubt`.
