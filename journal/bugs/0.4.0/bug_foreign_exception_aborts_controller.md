# A camera's exception aborted the control process

**Found by** an independent tester (a model), libraries.

**How it showed.** SIGABRT when `capture_observation` threw a class that does not derive from `std::exception`.

**Cause.** Only `std::exception` was caught.

**Fix.** Every exception skips the request, with a `refusal`.

**Tests.** `ObservationPipelineTest`, `tests/cases/libraries/foreign_exception_aborts_controller.py`.

**Cost.** None.
