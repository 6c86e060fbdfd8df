# A task's first observation preceded the task

**Found by** an independent tester (a model), leads.

**How it showed.** With JPEG, 26 to 29 of 30 tasks were planned from the previous target.

**Cause.** The request waited one tick period, but the capture preceded it by the time of the compression.

**Fix.** The capture waits until the tick after the delivering one has started, for at most half a horizon. An
observation that was prepared for another attempt is discarded.

**Tests.** `ObservationPipelineTest`, `tests/cases/leads/jpeg_observation_precedes_task.py`.

**Cost.** By design, a task's first request is up to one tick, 1 ms and one compression later. Not measured.
