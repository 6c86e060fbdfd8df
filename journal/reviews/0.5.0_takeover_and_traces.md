# Review of takeover, pause, traces and chunk timings (model-reviewed)

Read: the robot's `operator_session`, `timing_recorder` and `attempt_tracer`; the ledger's takeovers, relay and watchdog; the takeover's checker
and fuzzer stage; and each removed or changed line of the tests of the API, the checker and monitoring. Not read: the dashboard, Grafana's queries and the metrics.

## Run on three local brains

| Case | Result |
|---|---|
| Three takeovers of an arm with video, at 5% loss | The first observation after 0.6-1.1 s, as JPEG; 10 steps a second. Back under the policy 0.16 s after the release, with correct images |
| The leader is killed during a takeover | The arm reaches its next target 1.4 s later |
| Observations of 60 kB, 300 kB and 1 MB | 10 steps a second, and no refusal |
| A scene change or an expiry, then a command for another joint | The earlier target is not resumed |
| A bad speed, output name, output count or robot | 400 or 404, with the cause |
| A pause, then the leader's kill | The task stays queued until the resume, and its trace is complete |

## Findings

| Finding | Kind |
|---|---|
| A command that answers an observation of 3 s ago is dropped, and `refusal` stays empty | Against the docs |
| With a frozen camera every command is refused, as having "arrived 104 ms after its observation, which had expired". A camera that throws allows motion | A gap, and a misleading message |
| Two excuses of P3 covered every `robot_takeover`, although fewer than half restart the arm | A wider excuse |
| The check of traces skipped a robot for the whole run if it had any takeover | A wider excuse |
| The fuzzer never combines a takeover with a restore | Not covered |

The test of Prometheus's alert has moved, and keeps its assertions.

Since then, a command for an old observation gets a refusal, the message names the camera frame, and the excuse for a missed report no longer covers a takeover.
The excuse for a restart covers a takeover only if the robot was powered on during it, and the check of traces skips only the attempts in which
an operator got an observation. With both, fuzzer seeds 1-6000 had 10 failures, 5 of P4 and 5 of P8. The frozen camera and the restore are open.
