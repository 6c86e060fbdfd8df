# Limit: stale data without a capture time (known bug 2.9)

Empty frames, and frozen frames across an absence, are [fixed](../bugs/0.4.0/bug_empty_frame_with_capture_time.md). In each remaining form the runtime gets the same
calls as from a program that follows the documents of 0.3.0 and must keep running:

| Stale | The same calls with valid data |
|---|---|
| A camera that is frozen from its first frame (C++) | A goal image, or a black image for a camera that the model expects and the robot lacks |
| A copy of an old frame (Python) | A rendered scene that does not change while the arm rests |
| A tensor that is no image and stops changing | A prompt, a calibration, or the pose of an item at rest |

A stop is no safe answer here: the data on the right changes only once the arm moves, or never, so the arm would stop for good.
Requiring capture times would refuse every program that omits them. With a capture time, all three forms stop the arm within one horizon.

In C++ the opposite error remains too: a goal image that changes once, without being absent in between, looks like a camera that has frozen. It stops the arm, as
documented, unless it has `capture_time = RobotTime::max()`. `FrameTrackerTest.ImageWithoutACaptureTimeAgesFromItsLastChange` requires that stop.

`FrameKnownIssueTest.CameraThatIsFrozenFromItsFirstFrameNeverAges` shows the first form.
