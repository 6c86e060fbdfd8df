# The example printed "pick saved" for an earlier outcome

**Found by** an independent tester (a model), clients. The case is `tests/cases/sdk/example_claims_unsaved_pick.py`, which is also the test.

**Symptom.** With a failed grasp in its journal, `examples/control_loop` printed "pick saved" without a quorum.

**Cause.** It waited for `saved_outcome_count` to leave 0, and the earlier outcome counts too.

**Fix.** It waits until that count has risen since the report and no outcome is unsaved. The second condition alone is true until the
session thread has read the report. **Cost.** None.
