# One arm with another tensor shape made every arm of its brain flap

**Found by** an independent tester (a model), control. The case is `tests/cases/control/one_layout_stops_other_arms.py`.

**Symptom.** With a 200 ms policy, five arms entered the fallback 35-44 times each in 20 s once a sixth had another resolution.

**Cause.** A batch holds one layout, but admission assumed that all robots share batches. A request could wait for a cycle of the
layouts, and its successor ended another cycle later, after the horizon.

**Fix.** `select_layouts` admits layouts, by their robots' highest rank and then by number, while one batch of each fits half of the horizon less a
round trip. The robots of the others are shed, and so move to a standby that has capacity. Two margins keep the selection stable.

**What failed.** The first version ranked layouts only by their number of robots. An independent tester (a model) showed that idle arms, or one
arm whose input the policy refuses, then shed an arm with a task: `idle_layout_sheds_working_arm` and `refused_layout_sheds_working_arm`.
Refused robots now take no part in the selection.

**Tests.** `CoverageTest.*Layout*`.

**Cost.** Invitations by layout would cover some of the shed robots, and are not implemented. The selection caused
[a starved task](bug_excluded_layout_starves_pinned_task.md) and [a layout that stayed shed](bug_layout_stays_shed_after_slowdown.md).
