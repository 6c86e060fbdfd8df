# Scheduler scenarios that miss a limit

These are traces of release 0.4.0. [The timing rules](../decisions/brain/timing_port.md) have since ended the misses of `slow_call`, `jittery_accelerator_working` and `fleet`.
[Fresher plans](../decisions/brain/fresh_plans.md#what-remains) has the open targets.

Traced in virtual time from `fleetsim export`, with one seed of each scenario. No fix was tried, and no promise is violated in these runs.
`.ci/expected_failures.txt` has the current figures.

| Scenario, seed | What the history shows | Likely cause, not confirmed |
|---|---|---|
| `slow_call`, 2: 3,592 ppm. Seeds 1-12 have 1,426-3,592, and seven exceed 2,500 | Of 1,474 fallback ticks without a scene change, 1,135 follow a request that got no reply. The next request leaves 430-450 ms later | A turnaround takes about 320 ms of the 800 ms horizon, so no retry can cover a lost request or reply |
| `jittery_accelerator_working`, 4: 960 ppm. The other seeds of 1-12 have 88-559 | 431 of 768 fallback ticks start in seconds 40-42. 609 follow a late chunk, and almost none a missing reply | In deep overload, requests leave about 190 ms before the coverage ends, so a run of slow batches makes many arms late. The rise from 724 ppm in 0.3.0 was not bisected |
| `camera_300`, 5: plan age of 401 ms | Arms with a task spend 152 s more than 350 ms after their newest chunk's observation. 44 s of that end in the second in which the access point returns; other seconds have at most 6 s | The outage and the return of its 300 arms add to a steady tail |
| `access_point_reboot`, 4: latency of 83 ms | Replies that take over 80 ms occur in every second and on all 150 brains, with no peak at the reboot | The steady tail at 80% load, not the fault |

`fleet`, seeds 2-4, was not traced.
