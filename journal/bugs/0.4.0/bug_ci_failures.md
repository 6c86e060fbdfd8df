# CI failed without a fault, and passed with some

**Found by** an independent tester (a model), CI, after a run had failed in `tsan` with CTest's status 8 and no report of a race.

| Fault | Cause | Fix |
|---|---|---|
| System tests failed under the sanitizers | They judge processes against the wall clock, and ran beside 132 jobs | Their own stages, alone on the host. Each counts as four jobs |
| `system.test_client` | [A bug of the Python client](bug_large_submission_never_finishes.md) | |
| `test_finds_quarantined_and_suspended_arms` timed out once | Not reproduced. A suspension needs three picks by healthy arms, and 24 fuzzer jobs ran beside it, so starvation is likely | The same four jobs. Its timeouts start after the arms have booted, and a failure prints the page and the run's log |
| A brain's state `stopping` could be missed | It lasted 1.5 s | The test gives the brain a robot that no other can take |
| `test_quarantine_shows_its_cause_and_outlives_the_owner` timed out in 3 of 12 runs | If the leader's id was below the drained owner's, it waited for a drained brain to be ready | It restarts the drained brain first |
| The HTTPS tests could lose their port | It was ephemeral, and free for a moment | They use the cluster's own |
| Unit tests came near their timeout | `design_point` had a higher priority | No stage has one |
| Downloads happened in the middle of a run | | They come first, with retries and pinned versions |
| A failure left no evidence | | The failed tests follow the summary, and their logs stay |
| A worse miss of a listed seed passed | Entries matched by prefix | Whole lines |
| A missed limit passed on a noisy host | A script waived it | The script is deleted |
| Skips passed | | Each must be listed |
| The audit dropped its findings on timing | It shares the host in `scripts/test.sh` | The stage `audit` keeps them |
| A killed process's sanitizer report was missed | Only its last line was matched | The first line counts too |

**Cost.** Four more stages have the host to themselves.

**Left.** Under a sanitizer, the assertions of the four `real_time` tests are still only a warning, though an abort now fails them.
CI does not install micromamba, which Debian 12 lacks. The fuzzer prints only a seed's most severe finding.
