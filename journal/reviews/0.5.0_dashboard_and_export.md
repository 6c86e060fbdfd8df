# Timings, traces, the dashboard and the export, from the guides

A model that wrote none of these followed `docs/timings.md`, `task_trace.md`, `dashboard.md` and `recording.md`. The cluster was the demo's: 90 arms, three edge
brains of one worker and three cloud brains of five, after its pause, kill and join. It then got 600 tasks at once.

| Job | Result |
|---|---|
| Where did a pick's time go? | `task trace` gave its steps and parts. An unknown id gives a 404 that names it |
| Why was an arm slow, and which are the slowest? | The dialog and the list named the queue on the full edge brains. The arm's p50 parts add up to its latency |
| How busy are the accelerators? | 55%, which is the mean over workers of the brains' own figures |
| Is the pool too large? | **Wrong advice:** "3 brains stay within 80%". It divided by the mean brain. The three with replicas, which must stay, had 411 Hz for a demand of 605. A brain that goes now counts as the largest |
| A task's recording in the API and the dashboard | **Missing.** The trace now has `recording_pattern` |
| Move an arm whose camera has frozen | **Every command was refused.** The frame is now withheld, as that of a failed camera is |
| Load the exports with LeRobot, run from its source | v3.0 loaded in 0.7.2 through a `DataLoader`, with all 52 rows and their frames. **v2.1 did not open in 0.3.3:** LeRobot takes every feature with "image" in its name for an image, and 0.7.2 has the same check. `image_age_s` is now `frame_age_s` |

0.3.3 then opened the dataset, after a local patch for `datasets` 5, but needs an older torchvision for the videos. conda-forge's `lerobot` lacks a dependency, so CI cannot run it.
No package of Grafana was found, so it was not run.
