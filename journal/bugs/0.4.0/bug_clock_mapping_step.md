# Chunks were late each time that the clock mapping's samples expired

**Found by** fuzzer seed 900003633 (P5): a brain sent 18 late chunks of 107, at 30 Hz with 2,000 ppm of drift.

**Cause.** The mapping steps by a window's drift when samples expire. For one round trip, robots still state margins from the old mapping.

**Fix,** from commit 1cf4112. The brain adds the step to the margin for one horizon.

**Test.** `clock_mapping_step_900003633.toml`. Over eight seeds of it, late chunks fell from 1.0% to 0.4%.

**Cost.** For one horizon in every 4 s, chunks start later by that step.
