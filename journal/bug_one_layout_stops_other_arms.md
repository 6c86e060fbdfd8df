# One arm with another tensor shape made every arm of its brain flap

**Found by** an independent tester (a model), control. The case is `tests/cases/control/one_layout_stops_other_arms.py`.

**Symptom.** With a 200 ms policy, five arms entered the fallback 35-44 times each in 20 s once a sixth had another resolution.

**Cause.** A batch holds one layout, but admission assumed that all robots share batches. A request could wait for a cycle of the
layouts, and its successor ended another cycle later, after the horizon.

**Fix.** `select_layouts` admits layouts, those with the most robots first, while one batch of each fits half of the horizon less a
round trip. The robots of the others are shed, and so move to a standby that has capacity. Two margins keep the selection stable.

**Tests.** `CoverageTest.*Layout*`.

**Cost.** Invitations by layout would cover some of the shed robots, and are not implemented. The reported capacity still assumes
full batches, so an arm of an excluded layout can get a task while it is held, and then loses it.
