# Limit: stale data without a capture time

Release 0.5.0 ends three forms. Each stops the arm within one horizon, and `refusal` names the tensor.

| Stale | Rule | Cost |
|---|---|---|
| C++: a camera that is frozen from its first frame | An image ages from when its data first appeared | A constant image needs `capture_time = RobotTime::max()`. One that changed once needed it already |
| Python: the thread that publishes a force or a pose has died | A tensor that has been a stream ages from each call, as images do | A program that stops calling once such a value is at rest needs `None` as its capture time |
| The driver of a noisy sensor repeats its last reading | Floats that changed in each of their first 20 observations, and reversed in 7, age while they repeat and the arm moves | A program that holds such a value on purpose must mark it. The refusal says so |

In each remaining form the runtime is handed old data as if it were new, by the same calls as from a sound program:

| Stale | The same calls with valid data |
|---|---|
| A sensor without noise, one that is slower than the requests, or one that freezes at its start | A prompt, a calibration, a stopped conveyor, or the pose of an item at rest |
| Python: a copy of an old frame, or the first frame again and again | A rendered scene at rest, or a goal image |

| Option | Verdict |
|---|---|
| Age every tensor from its last change | The pose of an item at rest changes only once the arm moves, so the arm would stop for good. The toy arm's `scene` is such a tensor |
| Age every tensor that has been a stream from its last change | The pose of an item is a stream while it is carried. A tool pose from exact encoders rests with the arm, which would then never move again |
| Take any tensor that has changed from its start for a sensor | Built in commit 3499a0ce. A review stopped an arm for good with a conveyor's encoder, which counts and then rests |
| Take only changes while the arm stands still for noise | Sound, but a busy arm rarely stands still for ten observations |
| Require a capture time or a mark on every tensor | Refuses every example, and nearly every program of 0.4.0 |
| Age Python's images from their first appearance too | Stops the programs of the cases `frozen_camera` and `jpeg_observation_precedes_task`, which follow the documents |

With a capture time, every form stops the arm. `FrameKnownIssueTest.SensorThatIsFrozenFromItsStartNeverAges` shows what remains.
