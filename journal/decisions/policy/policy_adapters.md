# Policy adapters: Python workers and openpi

## Python: a child process on a socket

The budget was 1 ms for eight 64 KiB observations, and no crash or hang may stall the brain.

- An embedded interpreter was ruled out: a segmentation fault or the GIL would be the brain's.
- Shared memory was the first guess. A Unix stream socket was built first because it is simpler, and
  measured 411 us at the median (load average 28), of which 264 us remain with 256-byte observations. So
  copying is about a third of the cost and shared memory was not built. It would matter at 8 x 1 MiB
  (3.8 ms). Each batch gets a new buffer, so a policy can keep its arrays.
- `posix_spawn`, not `fork`: copying a replica's page tables would stop the chunk thread.
- An exception could fail the worker. Then one robot with a missing tensor would take down every brain
  that it fails over to. The worker halves the batch until it has found the failing robots, and fails
  itself only if the example input fails too.

## openpi: one request in flight, and no reuse after a failure

The protocol has no request id, so a late reply would be the next robot's. Reading and discarding it
would keep the connection, but needs a count that is right in every error path. Closing the connection
needs nothing, and the server is busy until then anyway.

- The server pings every 20 s and closes without a pong. The adapter reads only during a call, so an
  idle brain would have failed its first robot, typically an orphan. It reconnects after 10 s of idleness.
  This follows from the `websockets` defaults; no test waits the 40 s.
- nlohmann-json cannot read or write the binary map keys of openpi's arrays, and Debian's msgpack-cxx
  conflicts with Boost 1.81, so the codec uses msgpuck. Its `mp_check` counts elements in an `int`, and so
  accepts a map that claims 2^31 entries. The decoder checks each value by itself.
- A model acts on any prompt, so a robot without a task gets a holding chunk.

**Check against the real server.** The seven `OpenpiPolicyTest` tests passed against the unmodified
`websocket_policy_server.py` and `msgpack_numpy.py` of openpi 215abfb, with websockets 16.0 and the
stand-in model. To repeat it, set `FLEETBRAIN_OPENPI_SERVER` to a program that serves `StandInModel`
and writes its port to descriptor 3. No real model was run.

## The learned example

A grasp needs the tool within 3 cm. Rather than one network from state to chunk, the example has three
of 48 hidden units: target to pose (RMS training error 0.0007), one joint's error to its next velocity
(0.018 of the limit), and the gripper's decision. The motion network is evaluated as `(f(x) - f(-x)) / 2`,
which is zero at the goal, so its error causes no offset. The single network was not tried.
It completed 200 of 200 random picks in an offline rollout. That fell to 64 when the planner stopped
calling off a grasp that has begun: the demonstrations had probed the decision with a half-closed
gripper. They now probe it with an open one.
