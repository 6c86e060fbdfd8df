# A large submission never finished on a slow path

**Found by** an independent tester (a model), CI: `system.test_client` failed under ThreadSanitizer at three jobs a core.

**Cause.** The Python client sent 1,000 tasks (4 MB) and waited 10 s, while the brain may take 3 s for each of 16 slices.
Each retry started at the first slice, and cost as much.

**Fix.** A page also ends at 512 KiB, which with the brain's 256 bytes for each task is at most three slices. A refusal of a
later page says how many entries keep their effect.

**Tests.** `test_large_submission_finishes_if_only_three_slices_fit_in_the_timeout`, `test_refusal_of_a_later_page_names_the_earlier_ones`.

**Cost.** 1,000 of the largest tasks take 8 requests in place of 1, and a malformed one among them no longer keeps the earlier pages out.
