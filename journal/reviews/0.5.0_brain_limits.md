# Review of the surge rules and the worker's messages

The review covers the commits from 719b661b to ebad2a15 that change admission, the socket driver, the decoders' priority and the Python worker's protocol.

| Find | Evidence |
|---|---|
| With a driver limit, a second site gets no service | In `BrainHarness`, 75 active robots of one site and then 25 of another. Without a limit, 49 and 17 are served. With 1,000 Hz, 66 and 0, although the policy's 333 Hz are the limit; with 200 Hz, 39 and 0 |
| With a driver limit, a robot with a task is refused below the shed limit | 55 robots with tasks, and then 10 more: 64 are served, against 65 without a limit |

Both are fixed. Sites exchange robots of equal rank until their fractions are equal (`LateSiteGetsItsFractionAtTheDriverLimit`). A robot with a task is admitted up to
the shed limit (`RobotsWithTasksAreAdmittedUpToTheShedLimit`), and the rule no longer applies to a brain at a low request rate whose policy is the limit. That last change has no test of its own.

Three real brains with a Python policy served one video arm through a worker's kill and pause, and the owner's pause and stop, without a fallback tick.
Chunks with NaN or an infinity were refused with their cause. Tensor names with quotes, a backslash and non-ASCII letters, and empty and scalar tensors, arrived unchanged.

`benchmarks/camera_path/run.py --arms 30 --surge-arms 90 --brain-cores 1 --duration-s 12` had no wrong image, and recovered in 3.6 s. That is one run on a host with a load of about 45.

| Changed check | Verdict |
|---|---|
| `ABacklogDropsTheSmallPacketsOfServedRobotsLast` is deleted | Its mechanism is deleted too |
| `packet_limit_starves_active_arm` adapts its load | It does so only where it ended in `ERROR`, which CI no longer accepts |

Partitions and the packet limit for small requests were not run.
