# An empty frame with a capture time kept the arm moving

**Found by** an independent tester (a model), clients. The case is `tests/cases/sdk/empty_frame_with_capture_time.py`.

**Symptom.** A camera returned `b""`, and every tick still ran a chunk if the loop gave capture times or one observation had omitted the camera.
By reading, so did frames of shape (0, 0, 3), and an omission made a frozen frame new again.

**Cause.** Python and `FrameTracker` knew a tensor as an image only while it was present and had no capture time.

**Fix.** Both remember each tensor that has been an image, also while it is absent, up to 256 names. An array without data is an empty frame unless it
is a list without entries, such as (0, H, W). A constant image that returns with other data stays a constant. Python raises no exception for names
that any earlier observation had, so the reconnected camera stops the arm and not the loop.

**Tests.** `FrameTrackerTest.RefusesAnEmptyFrame*`, `AbsenceRenewsAConstantButNoFrozenFrame`, and the case.

**Cost.** Binary data that may be empty must be marked as staying valid; a capture time no longer exempts it.
