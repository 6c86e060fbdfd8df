# A width outlier made a restart close open fingers

**Found by** an independent tester (a model), clients. After one sample that was 0.9 mm high, a restart of release 0.3.0 closed empty fingers from 80 to 0 mm.

The case `tests/cases/sdk/width_outlier_closes_open_fingers.py` already passed on the new code when it arrived.
[bug_failed_journal_repeats_closing.md](bug_failed_journal_repeats_closing.md) has the fix of this kind, and its cost.
