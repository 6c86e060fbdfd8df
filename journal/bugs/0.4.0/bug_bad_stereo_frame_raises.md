# A bad frame raised in the control loop, or stayed valid

**Found by** an independent tester (a model), sdk.

**How it showed.** `[image, None]` raised `ValueError`. An image that became `b""` or `False` never aged.

**Cause.** NumPy's exceptions have another C++ type, and an empty value is no image.

**Fix.** Both stop the arm with a `refusal`. The rule for empty frames applies in C++ too.

**Tests.** `tests/system/sdk/test_controller_process.py`, `tests/cases/sdk/bad_stereo_frame_raises.py`.

**Cost.** Binary data that may be empty needs an explicit capture time, or `None`.
